# Devices that sleep

**The problem.** A device that listens for only some seconds after it has sent something was charged for every probe, called silent, and waited for.

## Wake-ups

- *Queue a probe at the gateway,* as LwM2M's queue mode does. A charge could then be spent hours after it was made, and the proofs of the freshness and budget promises both rest on a probe's short deadline. Rejected.
- *Have the gateway report the wake-up, and send an ordinary probe.* Built. It costs a commit and a round trip, so a device must stay awake for about a second.

A gateway does not know which shard has a sensor. Each leader with sleepers there asks it for wake-ups every 5 s, and gets them all.
Neither side stores anything, so a failover or a restart loses only the wake-ups of those seconds. A probe that finds the device asleep again is refunded and is no miss.

The leader learns each sensor's period from the wake-ups that it hears. It reads now if the best moment for a read is nearer to now than to the next wake-up, or if the evidence would expire before then.
The poller that it must match can also read only at a wake-up. Without that, a device that wakes once an hour would set an aim that no price can reach.

**Dead sleepers drained the living.** The first `day-sleepers` took 8.2 contacts a sensor-hour. A dead sensor is left out of the planner's books once it misses reads, but a dead sleeper misses none.
Among air monitors the booked misses were 15 times the poller's, and every multiplier rose to its ceiling. Now a sleeper is left out once its evidence has expired, which any replica can tell.
One that seldom wakes did the same through the limit on unchecked answers. `SleepingSensorsTest` has both.

That left the least-asked places too often wrong. An ordinary sensor there is read when a search comes, and a sleeper cannot be. So a listed sleeper is now kept current for 24 ages, where others are for two.
Docks became unchecked less often, 2.4% against 2.8%, but the gates still failed, and rivers did not improve at all.

**The cause was in the search, and not in the planner.** Rivers missed 0.29% of matches with sleepers and 0.15% without, while the planner estimated 0.16% in both. We suspected gaps in the traces, and evidence that had expired.
Listing every error showed that half came from the one query in a thousand that asks `top` for verified matches. There a match whose reply is late gives way to a farther one that is verified, and a sleeper counted as late.
So the nearest sleepers were never listed. The lab counts those queries among the least-asked places, which is why that slice failed for three kinds.

A sleeper now keeps its place, unchecked, as a sensor with no budget does, and no stand-in is read. Rivers miss 0.15%, and `quality` and `slices` [pass for every kind](../docs/results/contacts.md#devices-that-sleep).
The price is that such an answer has fewer verified rows: 61% of its rivers are unverified, where 14% were. Whether keeping sleepers current for 24 ages is still needed was not tried.

## The daily limit

- *A second bucket.* It would allow a quiet night's reads to be spent in the morning, but needs a second column in every charge, handover, snapshot and restore, and a proof for each.
- *A longer interval in the same ledger.* Built. Everything that carries the hourly budget carries this too.
