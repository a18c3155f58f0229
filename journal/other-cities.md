# Rivers in other cities, and waste in ours

## How we measured

A replay of one kind for a day takes 4 to 12 CPU-minutes, and its profile is flat: no method has over 3.2%. So we drove the real planner and forecaster from the baselines' harness, with no Raft, rows or checker.
That was two to three times as fast, and its contacts were within 4% of the replay's. "The rig" below means that. Its figures are one run each, so a change under about 1% is luck.
*Use* is an error over what its gate allows. Of 260 German gauges we held out every third (`--sources held-out`), and looked at those only after the last change to the rule below.

## Why the least-asked gauges missed so much

On the German tuning gauges (seed 12) the least-asked places missed 0.87% of their matches, where the poller missed 0.16% and 0.59% was allowed. We expected a fault of the model: small fast rivers, gates or a tide.

**That guess was wrong.** In the rig, stated and real errors agreed for quiet and busy places alike, and the same slice used 0.28 of its allowance, against 1.47 in the replay. So the cause was something that the rig lacked.

It was the rule that in `top` with `confidence=1`, a match whose reply is late gives way to a farther, verified one. The radio loses 3% of contacts, so such a query dropped about that share of its nearest true matches.
The lab sends those queries only to the least-asked places. Where 2% of gauges match, a listing holds a fiftieth of a match's weight and a `top` answer up to a whole one, so a hundredth of the queries made most of the slice's errors.
One dropped match was also about an hour's whole tolerance. The planner booked these errors and raised its payments, but no read could prevent them.

| Option | Verdict |
|---|---|
| Never give way | Not run. A slow radio left 41% of the answer unverified before the rule, which is why it exists. |
| List the passed-over sensor beyond `limit` | It would break programs that trust `limit`. |
| Give way only if the shard's measured lateness is high | Not run. Its threshold would copy the scorer's, and merging shards would need each one's figure. |
| A late match keeps its place if it is the only late one, and at least 0.99 sure | **Kept.** One late reply is a lost packet, and several are a slow radio. By the binomial law it adds at most 8% of unverified rows to an answer of five, on any radio. |

By itself, in the replay, that took the least-asked places from 0.87% to 0.21%, all places from 0.35% to 0.28%, failing hours from two to one, and contacts from 5.39 to 5.28. On the held-out gauges and seed 4101, the least-asked places went from 0.50% to 0.24%. We did not run `day-slow-radio` again.
A shard cannot see another's late matches, so across a shard's edge a lone one may still give way.

**What is left.** Single river hours still fail when matches begin or end. On `day-neighbours`, seed 32, the worst hour held 0.06 of one answer's weight in matches, all from gauges that had just crossed.
A poller with another stagger would have missed as much of that as we did. Settling the hourly boost three times as slowly did not cure such hours (1.15 to 1.27 on a German seed).

## The flood and the ration

On seed 12 of `day-flood`, rivers passed every gate even before the change above. Air passed `quality` and `slices`, with 4.9% unchecked. That is the weather and not the ration: `day-neighbours` has 4.9% too when its air is changing,
and [removing the ration changed nothing](storm-budget.md#other-days). Its default stays.

## Silent sensors

Air spent 0.48 of its 4.38 contacts on sensors that had missed seven tries or more.

| Air in the rig, seed 31 | Contacts | Retries | Use: missed, false, worst hour |
|---|--:|--:|---|
| Before | 4.15 | 0.67 | 0.72, 0.82, 0.80 |
| A silent sensor's risk taken as 0.005, not 0.05 | 4.11 | 0.68 | 0.74, 0.83, 0.81 |
| The pause grows with the age of the last reading | 4.14 | 0.64 | 0.73, 0.81, 0.79 |
| It grows with the count of misses, and a lull needs a whole step with no try | 3.83 | 0.38 | 0.73, 0.82, 0.81 |

The age did little, probably because a sensor that was never read has none. And with many silent sensors every step of 5 s passed for a lull, which sent a scout. We did not measure the last row's two changes apart.
On `day-independent`, where sensors return one by one, they took 4.19 to 3.96 at the same use. Those runs let the pause grow fourfold. We kept a limit of one extra hour, which is threefold for air, and is easier to state.
In replays of an unseen seed, 4101, air went from 4.24 to 3.99 with all the changes here, at the same errors.

## Margins

| In the rig | Before | After | Kept |
|---|--:|--:|---|
| Quiet places' estimate trusted to 8%, not 17%: air, after the change above | 3.83 | 3.49 | No: see below |
| The same for bays | 2.72 | 2.67 | No |
| The same for docks, with the next row and fewer retries | 4.04 | 3.96 | No: the day's use reached 0.98 |
| A first lost reply is retried only if that is worth its price: bays | 2.72 | 2.69 | No: the sensor would stay suspect for hours |
| Quiet places' share of a correction leaves out counts: air | 4.15 | 4.14 | No |
| The hourly boost settles in 15 minutes, not 5: air | 4.15 | 4.10 | No |

We first kept that for air, whose boost climbs to its ceiling while those places use only 0.71. On the first unseen seed, 4101, it made 3.50 contacts and **failed** `quality`: the error of city-wide listings was 0.39%, where 0.38% was allowed.
The boost probably keeps remote monitors fresh for those totals too. It was only a thinner margin, so we took it out again.

One margin grew. `SavingTest` judges eight hours of a small town, and unrelated changes moved it from 0.91 to 1.00 of its allowance, through one shared event in its first hour. The margin for luck assumed a whole day in which to even that out.
It now goes by the time for which the shard has run.

**3.0 is out of reach from here.** Bays make 2.0 of the city's contacts, and three quarters of theirs are for waiting queries.

## `slack_m`

A sensor that probably does not match has no stake if the answer's last match is within the slack of it. That one rule in `Stakes` covers waiting reads, demand, renewals and the estimate of errors.

| Bays in the rig, seed 31, every `top` line | Contacts | For waiting queries | Ahead | Missed, by the exact nearest five | False |
|---|--:|--:|--:|--:|--:|
| No slack | 2.72 | 2.05 | 0.42 | 2.15% | 1.21% |
| 10 m | 2.63 | 1.89 | 0.50 | 2.40% | 1.21% |
| 25 m | 2.57 | 1.68 | 0.66 | 2.94% | 1.22% |

At 25 m waiting reads fall by 18%, but the controller gives two thirds of that back. The poller is excused the same misses, so the allowance shrinks too, and listings get more reads ahead.

## What earns its place

Each part was switched off by itself, in the rig. Nothing was deleted. The calibrator, guard, alerts and patrol were not tried.

| Without | Result | Verdict |
|---|---|---|
| Weather | Air 4.15 to 4.31, and with real neighbours 9.61 to 9.95. Bays and rivers change by 0.3%. | It saves air 4% |
| Onset | Air needs 1% to 4% fewer contacts, but cold stores' calibration goes from 0.007 to 0.035 | It holds a gate |
| The hedge | Rivers in a storm need 13% fewer, and `tails` goes from 0.11 to 0.71 | Air and docks [needed it](calibration.md). It may be too large for rivers. |
| The limit on answers that rest on one reading | Docks need 0.8% fewer | It is for [bays at night](controller.md) |
| Reading ahead at busy places whose queries could wait | Under 1% for bays and docks, but docks' queries wait for 14% more reads | It saves waiting |
