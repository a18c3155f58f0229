# Groups

## The problem

An app that wanted a block with a free bay had to list every bay and multiply. That took 116 kB for 1,448 bays, treated neighbours as independent, and had bays read in blocks that were sure without them.

## Where groups are summed up

| Option | For | Against |
|---|---|---|
| Each shard sends a sum for each group | Any size of scope, and few bytes | A sensor that is changing shards can be in two sums, and only rows show that. It would need a second copy of the rules for moves and stale replicas. |
| Shards list their sensors, and the coordinator sums up (kept) | Every promise of a listing holds with no new rule. | The scope is limited to one page, 10,000 sensors. |

A count with `at_least` may cover a whole city, so it cannot use rows. Shards send its chances in about a hundred bins (`ChanceBins`), from which a sensor that was counted twice can be taken out again.

## Neighbours err together

`EnoughMatches` moves each chance p to p + s p (1 - p), by a shift s that the whole group shares. We chose this form because it leaves each sensor's own chance exactly as it is, so a group of one agrees with its row, and it needs no logarithm.
A shift in the log-odds fails the first test. A mixture with "all move as one" gives a large count no extra spread.

The size of the shift is set by hand, for calm weather and for a storm. In `storm-blocks`, on seed 41, the groups' calibration error was 0.007, and 0.010 in the storms.
It is not enough for a storm in a cluster's first minutes: in `every-form`, groups that were called sure were wrong twice as often as they claimed.

## What a read is worth

A sensor's stake is its group's weight times the chance that it tips the group (`GroupStakes`). Every sensor of a deciding group also keeps a share of a listing's stake, so that its evidence is renewed.

That share trades contacts for quality. These runs are of the bays alone, on recorded traces. A lower Brier score of the blocks is better.

| Traffic | Share | Seed 31, 6 hours: contacts, Brier | Seed 41, 8 hours: contacts, Brier |
|---|--:|--:|--:|
| Listings (`harborline-day`) | | 2.33, 0.0137 | 2.59, 0.0160 |
| Groups (`day-blocks`) | 0.25 | 1.16, 0.0142 | |
| Groups (kept) | 0.4 | 1.35, 0.0134 | 1.80, 0.0155 |
| Groups | 0.5 | | 1.99, 0.0145 |

We chose 0.4 after seeing both seeds, so neither is a fair test of it. The storm figures above were taken at 0.5.

We first kept the errors of groups out of the books that steer the price. That took 4.68 contacts, twice the listings', for a Brier score of 0.0111 that nobody had asked for. [`any`](any-good-matches.md) taught the same lesson.

## Speed

On a demo of 400,000 sensors, 200 groups of 494 bays took 1.8 ms at the median, and 4.7 ms at the 99th percentile. 1,521 groups of 4,353 bays took 10 ms and 71 ms.
