# The region with five voters

## The question

[The scaling curve](scaling-curve.md) was flat for two million sensors. Does the region, with 20 million, keep its rate and the promises under faults?

## Result

**It kept the promises, and lost its rate.** Twenty servers answered only about 27,000 of 40,000 queries a second. [With three copies and older code](scale.md#the-curve-and-the-region), twenty had answered 50,000.

This is one run of `region-faults` on 8fa4cb94, with seed 30302 and packed answers. It had 20 servers of four cores with heaps of 11 GB, 16 fields and 10 loads. The loads were under half busy.
Loading took 283 s, and the verdict came 195 s after the last query. The run cost 60 core-hours.

| Client | Offered, a second | Whole | No-wait p99, ms | Cores used by the servers, of 80 | Machines busy |
|---|--:|--:|--:|--:|--:|
| Java, through a kill, a pause and a cut | 40,000 | 67% | 477 | 42.0 | 90% |
| Java | 60,000 | 55% | 512 | 42.3 | 92% |
| Java | 100,000 | 36% | 631 | 42.6 | 93% |
| Plain HTTP | 20,000 | 96% | 563 | 41.7 | 87% |
| Plain HTTP | 40,000 | 65% | 2,441 | 43.2 | 91% |

On the load whose log we read, nearly every failure was a refusal for overload. Refusals began before the first fault. The gates `abstaining`, `verification` and bays' `tails` failed, and the run was too short to exercise the budget.

## What we know of the cause

We took no profile, which was a mistake: the result was first read after the servers had stopped. So these are suspects, and none is proved.

| Suspect | Evidence |
|---|---|
| Background work | The servers used 42 cores at every rate. Each held five million sensors, where it had held three, and the city made 32,000 contacts a second, 5.7 for each sensor and hour. [Two million cost a server about half a core](sharing-packets.md). |
| Packets | The machines were 90% busy, and the servers' processes had only 53%. Five voters double a leader's messages, and the tunnel pays for each. |
| Slower machines | None of the servers had AVX-512, which all of the curve's had. We do not know what the earlier region ran on. |
| Moves | There were about 830 steps of moves during traffic, 190 of them before the first fault. The three faults dropped a voter from a group 545 times, and each had to be taken back. |
| Heap | Five million sensors may leave Shenandoah too little of 11 GB, and [its pacer then stalls threads](catching-up.md). |
| BoringSSL | It is new since the curve, and has not been timed on warm servers. |

## A quarter of it on one machine

Five servers with five million sensors give each server the same burden, with no tunnel and no moves. One `trial` of b96dd6c7 ran that at 10,000 queries a second, on four cores and 8 GB each.
It refused 133,000 queries in its 45 s of warm-up, and then answered all for 30 s, with a no-wait p99 of 29 ms. Each replica of a sensor took 398 bytes.

**The servers used 12.7 cores, which is 790 queries a core-second.** The curve's servers did 1,250 to 1,900 at such rates, with a tenth to two fifths of the sensors. So much of the cost comes with the sensors, and not with those machines.
Our reading of each thread's time failed, so we still cannot say which work it is.

## What is next

Profile that quarter, with five copies and with `replicas=3`. If the copies are the cause, the sizing guide must say so.
[background-at-scale.md](background-at-scale.md) has the profile of a smaller piece, with five copies.

## The question for a second run

Are the five copies the cause? The same twenty servers with `replicas=3` would say, if we also record each thread's time. Five servers cannot, since each has 4 peers in place of 19, and one machine has no tunnel to pay for packets.

That run has not been made. [Later runs](region.md) have the profile with five copies.
