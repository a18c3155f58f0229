# 40,000 queries a second, sometimes

[The rows](rows.md), [HTTP/1](http-fixed-cost.md), [the loops' balance](loop-balancing.md) and [shared packets](sharing-packets.md) had each been timed apart, or not at all. This is their sum.

## Method

The code was 56b27ddf, with two million sensors on three servers of four cores, on a 32-core virtual machine that ran nothing else. Requests were plain HTTP/1.1 for default JSON, about 47 kB an answer.
They came from a small open-loop generator in C, which is not in the repository, because the lab's own load is the limit at these rates. **It checks no promise.**

Each run started the servers on a loaded city and gave them 24 s of traffic. Steps of 6 s followed, in the order of the columns. Shenandoah and G1 took turns.
A cell is the no-wait p99 in milliseconds, with the share refused if there was any.

| Collector; seconds that the cores waited for their host | 22,000 | 30,000, connections not moved | 30,000 | 40,000 | µs a query at 40,000 |
|---|---|---|---|---|--:|
| Shenandoah; 15 | 181; 36% | 106; 32% | 33; 8% | 27; 1.5% | 228 |
| Shenandoah; 0.3 | 99; 10% | 47; 1.4% | 3.8 | **6.5** | 222 |
| Shenandoah; 373 | 5,384; 74% | 2,368; 74% | 370; 63% | 679; 77% | 273 |
| G1; 0.8 | 10 | 4.7 | 4.1 | **7.5** | 229 |
| G1; 0.8 | 8.1 | 3.3 | 2.5 | 19 | 212 |
| G1; 116 | 151; 28% | 131; 19% | 14; 0.3% | 13 | 246 |

- **Warm servers on a quiet host can answer 40,000 a second inside 10 ms,** at about 4,500 a core-second. With the default collector that happened in one run of three, and for 6 s, where the target asks for 60. The target is not shown.
- **The first columns measure the compiler.** It took 145 to 200 µs a query there in the runs that refused. All three servers start together, as after a power cut, and then none [warms up](starting-warm.md).
- **G1 was warm sooner** in both of its quiet runs, which we had not expected. Its pauses of 16 to 34 ms cost it the bound in one of them.
- **Moving connections gains little that we can see:** 0.6 and 0.8 ms in the two runs that were warm, and the later step is also the warmer one.
- The lab's own `trial` gave only 3,100 a core-second at these rates, [once](rows.md). We have not traced that difference, so these figures cannot be set beside earlier ones, nor beside Lucene's.

## Overload

At 135,000 a second, about three times capacity, the four runs on a quiet host completed 51,000 to 57,000 answers a second. At 450,000 offered they still completed 48,000 to 58,000, so the servers did not stop working.
But answers and refusals alike took about 3 s at the first rate, and over 85% of the requests failed at the second. One to three seconds after the first surge, half of the queries were still refused. **The overload target is missed.**
An app with its own key kept all of its answers in those four runs.

## What is next

Run the same comparison with a minute of warm-up and 60 s at 40,000, beside 0.2.0 and Lucene, under one generator. That generator must first be in the lab, and check a sample of its answers.
