# Deciding what to read

## The problem

Give the answers of a 121 s poll for as few contacts as possible, with a price that the product finds by itself and five gates to
pass. Unless a line says otherwise, figures are contacts a sensor-hour in the harness on `harborline-day`: recorded traces, tuning
sources, seed 12. "Errors" is missed plus false, in percent. The first full replay agreed with the harness (2.96 against 3.00), so
the search stayed there. The forecaster improved meanwhile, so compare within a table, not between tables.

## The shape, and why

- **Demand travels as sampled queries**, not as figures for each sensor. Slots differ between replicas, a query is 70 bytes however
  large its scope, and the hot path only enqueues. Every replica searches for each sample again, so a new leader has the demand.
- **The poller's errors are forecast, not measured.** Measuring 2% to within a tenth takes about 5,000 pairs of reads, which a small shard
  cannot afford each hour. The forecaster can say how likely a reading is to be outdated 65 s later, and every ordinary reading tests that
  forecaster.
- **Margins are the only numbers chosen on these traces.** They say how far inside each tolerance the controls aim. They were set on the
  tuning sources, and then loosened by 2% after one harness run of the published case showed a tenth to spare.

## What paid

| Change | Before | After |
|---|---|---|
| A silent sensor holds its place in a nearest-k answer (d0fb267) | Bays 8.25, the price at its floor all day | 2.98 at a fixed price, passing `quality` |
| Slow daily accounts for a price that chased each few minutes, and a poller charged for its lost replies (adedae7) | Bays 3.48, docks 4.53, air 5.18, using 78% to 88% of the allowance | 2.50, 3.86, 3.93, using 84% to 99% |
| Only slowing the old loop, from 400 s to 3,000 s | Air 5.18, errors 0.92 | 4.29, errors 0.98 |
| Retrying by how outages have lately ended | Air retries 0.38 | 0.26 |
| Counts weigh 12, not 1 | Air 3.68, count error 1.11 of its allowance | 3.90, 0.93 |
| A sensor's own price at its limit | Bays 2.83 | 2.76, at equal errors |
| Testing forecasts against readings (`Trust`); the forecaster changed too | Rivers missed 0.37 where 0.28 was allowed | 0.24 |

The first row was a bug in the estimate, and the worst kind: sensors in a gap were counted as errors that reading could remove, so the
loop paid ever more. Any error that no price can touch must stay out of the tally.

## What did not

We expected the value rule to matter. It does not: the optimum is flat. Each row holds the expected errors equal.

| Variant | Bays | Docks |
|---|---|---|
| As built then | 2.51 | 3.91 |
| Future demand weighted 0.4 (bays) or 0.3 (docks), not 0.7 | 2.52 | 3.93 |
| The risk's curvature, from the forecast's outlook | no better at a fixed price | 3.87 |
| The same, with the opposite sign | 2.55 | 3.88 |
| Valuing by how fast a fresh reading would spoil | about 1% better at a fixed price, for twice the CPU | 3.88 |
| Reading ahead more readily where some queries wait | 2.50 | 3.84 |
| Reading ahead less | 2.49 | |
| Shorter waves, with fewer speculative reads | 2.53 | |
| No hourly control | 2.53 | |

These are in f3ba83f, and left in 18be8c7. Demand memory of half an hour, two hours and eight hours gave errors of 3.95, 3.96 and 3.88 at equal
contacts. We took four, because real demand moves and this scenario's does not. The exact ledger is in [ledger.md](ledger.md).

## Reading ahead, or while a query waits

Both are built, and one rule divides them: a query waits for a read only if its own stake earns a twentieth of the price.

| Policy | Bays: contacts, errors | Queries that wait | Docks: contacts, errors | Queries that wait |
|---|---|---|---|---|
| Only read ahead | 6.24, 3.74 | 0.1% | 5.32, 1.52 | 0.2% |
| The rule | 2.70, 3.73 | 42%, for 340 ms | 4.11, 1.50 | 11%, for 232 ms |
| Wait for any read worth its price | not run | | 4.16, 1.52 | 24%, for 295 ms |

Shares are of the queries that allow a wait, and times are means. Waiting is worth 2.3 times on bays and 1.3 on docks.

A listing of 2,000 docks often has some sensor about to ripen, so waiting for those delays twice as many queries and changes
only who triggers the read.

## Why we stop near 3, not 2.3

Bays are two thirds of the contacts. Half of the weight of their nearest-k answers rests on sensors that are already read as often as
the law allows, where we can only equal the poller. That uses most of the allowance, and leaves the other places needing to be better than
the poller. So the curve is steep: at fixed prices, 5.05 contacts gave errors of 3.10, 2.98 gave 3.62, and 2.23 gave 4.51.

With the `quality` gate alone, bays passed at 2.50, docks at 3.86 and air at 3.31. The rest is paid to the `slices` gate. One hour's
errors move by several percent on luck alone, in our run and in the poller's, and there are 192 such comparisons a day. Aiming at 0.98 of the daily allowance
failed up to four bay hours in a run. Aiming near 0.92 costs a tenth more and usually passes.

## Wrong guesses

- **The poller estimate was 30% low for air**, which looked like waste to be had for free. Half was a sum that did not reach far enough from the
  edge. Fixing it saved 0.6 contacts, and used up a margin that had been hiding our own underestimated errors.
- **Midnight.** The bay feed resets each night, and that hour failed again and again. We blamed a slow loop. In fact the forecaster overrated the
  poller's errors there by about three times, so the price rose at the worst moment. The poller is now credited only with what readings bear
  out, while our own risk never gets a discount.
- **Saturation starved the herd.** Counting 5,000 queries as 9 met the herd's cost target and failed its quality: 3.3% false, against the
  poller's 0.0%, in a small test city where nobody else asked. A boost for crowded places did nothing at first, because steadily busy places
  overflowed too and hid the herd in their tally. Only a rush from idle counts now.
- **The sweep met one gateway at a time.** Slots are in cell order, and a turn took consecutive ones, so one gateway's meter capped a whole
  shard at about 50 reads ahead a second. The day's small shards hid it. We found it only because the read-ahead-only row above came out absurd
  (11.8% missed). In `threshold-herd` the fix (d239202) took air from 8.1 contacts to 3.3: the loop had been paying ever more for reads that
  could not be made.
- **A quick retry broke the 5 s rule** 47 times in that scenario's replay, and never in the harness, which waits for every reply. We put it down
  to replies that came after the index had given up. Every contact now earns a rest, and the count is 0.
- **Sampling large queries at a fixed rate** hid an occasional listing from the planner nine times in ten. The rate now follows the load.

## Its own cost

In the harness, on one shard of 28,000 bays or 4,000 docks, a planning turn takes 80 µs of CPU on average and under 0.5 ms at the 99.9th
percentile. The longest single turn in a day took 9 to 12 ms; we did not trace it. `choose` averages about 1 µs. `noteQuery` averages 1.5 to 3.4 µs
at this light load, where a large share of queries is sampled; the sample has a fixed budget, so it thins as load rises.

## What we would try next

1. Margins that follow each shard's own hourly noise. Rivers use about half of their allowance, because a single jump can spoil an hour.
2. One price for a kind across shards. Each shard meets the aim alone, which is safe and a little dearer.
3. A start that needs no hour to settle. Runs of an hour or so at the evening peak miss the daily allowance by a few percent.
4. Demand by time of day, which this scenario cannot reward and a real city would.
