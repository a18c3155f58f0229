# Queries that waited for reads which never came

## The problem

The queries that wait should have a median under 350 ms. On a fifth of the region it was 368 ms, and on the whole region 492 ms. We took the cause to be the cost of searching again after each wave of reads.
So we logged every ask and reply of every waiting query in a replay: 200,000 sensors of the region, one server, 400 queries a second. A replay starts from readings that are an hour old, so its shards read at their pace's limit throughout.

| What happened, in minutes 9 to 12 | Share of the queries that asked, % | Their median, ms |
|---|--:|--:|
| Refused for a busy gateway, held, refused again, and nothing was ever read | **35** | **865** |
| Refused for the sensor's budget, once | 26 | 25 |
| One wave of reads | 9 | 196 |
| One wave with some refusals, and then a second ask for only those | 8 | 219 |
| Everything else | 22 | |

**The long waits were for nothing.** `gateway-busy` is also the reason when the shard's pace adds a surcharge to the price. A gateway's bucket has room again within a beat or two, but the pace's refills over 20 s.
A read that is worth two prices, where twelve are needed, was offered again and again and never had a chance.

## The options

| Option | Result |
|---|---|
| Never retry a read that was refused for its price | Not built. Near the margin a retry does succeed, since the surcharge moves with each read. |
| Retry only if the read would be affordable after all of the time left, with nobody else reading | Not built. That is a true bound, but where reads are scarce others take any room at once. A full gateway's surcharge would have to be three times a read's worth before we gave up. |
| **The same, for a lull of a quarter of the time left** | Built. We tried no other share. |
| Search again only among the sensors that changed | Not built. A query that asks now does so 1.26 times, and its first look makes no rows unless it is ranked. The ask's round trip costs more than the look. |
| Do not wait in the last 100 ms, when few radios can answer | Not built. It would not move the median, and wired sensors do answer in that time. |

The leader marks a hopeless refusal as *lasting*, and answers at once. Every refusal that is not worth a retry now also binds the query that got it, so it is left out of that query's next look.
A read that must verify pays no price, and is retried as before. A leader marks nothing before cluster version 10, since a server of 0.4.0 would only ask again every 100 ms.

## What it gains

The same replay, seed 1, before and after. *Waited* is the lab's class: the queries that took 60 ms or more.

| | Before | After |
|---|--:|--:|
| Waited, in minutes 10 to 15: queries; median, ms | 31,327; **854** | 14,431; **287** |
| Mean time of all that asked, minutes 9 to 12, ms | 505 | 152 |
| Their asks, each; the reads in those | 1.85; 38 | 1.26; 18 |
| Contacts a sensor-hour | 4.41 | 4.39 |
| Bays: missed; false, % | 1.44; 0.92 | 1.64; 0.93 |
| Docks | 1.62; 1.25 | 1.25; 1.18 |

The two changes were not run apart, but they act on different rows of the first table. The lasting refusals removed the first. The second ask in the fourth took about 35 ms.
In that replay's third minute, a fifth of the queries that ask still wait for nothing. We think that they want renewals, which are all worth the same twelve prices, and so lie right at the margin.

On five real servers, seven runs of 1.5 or 2 million sensors then had medians of 264 to 302 ms, and 15% to 17% of the queries that may wait did so. [Four runs of 4 million](large-shards.md) had 282 to 300 ms. We have no run of the old build beside those.

`harborline-day` seldom runs at its pace's limit. These are 45 minutes from 08:00 after 30 of warm-up, on three servers and seeds 1 to 3. *After* also has [the cheaper loops](cold-loops.md).

| | Before | After |
|---|---|---|
| Contacts a sensor-hour | 4.34, 4.09, 4.05 | 4.33, 4.09, 4.04 |
| Bays missed, % | 1.99, 2.26, 2.15 | 2.09, 2.08, 2.11 |
| Bays false, % | 1.36, 1.59, 1.42 | 1.38, 1.66, 1.48 |
| Bays unchecked, % | 1.79, 1.84, 1.78 | 1.82, 1.91, 1.85 |
| Docks missed, % | 1.33, 1.64, 1.43 | 1.45, 1.65, 1.36 |
| Waited, median, ms | 283, 284, 281 | 274, 274, 269 |

The bays' false claims and unchecked sensors are about 3% higher on each seed, for 0.2% fewer contacts. That may be real: some of those waits did get a read in the end. We did not replay a whole day.

## A price that is set by accident

We then changed the beat from 40 ms to 60 or 80, and that replay's contacts fell from 4.4 to 3.9, and its unchecked docks from 15% or 21% to 5%, on two seeds. We suspected that the planner's rounds resonated with the beat. They do not: a round of 4,037 ms changed nothing.
With 40 ms, the air's price was 0.0002 just after the traffic began, and with 60 ms it was 0.002. A price hardly moves while the pace holds back, so seven minutes later they were still 0.006 and 0.019.
We think that the beat only shifted the controller's first step, which saw a smaller part of its five seconds of traffic. So such a replay can compare two builds only if their timing is the same up to the first query. This work did not change the controller.
