# One controller, and an estimate of errors that reads correct

## The problem

The first release's planner had 14 feedback loops ([planner.md](planner.md)), each added to pass one failing hour of one city. Several reacted to
an accident of the lab: copies of a trace going wrong together. And nothing told an operator whether answers were right.

Unless a line says otherwise, figures are contacts a sensor-hour for one kind, over a day on the tuning sources (seeds 12 and 31 to 33), on one
server. *Use* is an error over what its gate allows. The forecaster changed twice meanwhile, so compare within a table.

## What bounding the age of evidence cost

The release against the same planner with renewals (090e9a0), `harborline-day`, seed 12:

| | Bays | Docks | Air | Rivers | City |
|---|--:|--:|--:|--:|--:|
| Release | 2.58 | 4.20 | 3.70 | 2.70 | 2.91 |
| With `max_age_s`, silent sensors followed up, and `confidence=1` reading what it leaves out | 2.66 | 4.41 | 4.73 | 5.04 | 3.26 |
| Of which renewals | 0.08 | 0.34 | 0.77 | 3.35 | |

A renewal is an ordinary read whose value reaches the price at its due age, so rations, gateways and the pace need no special case. The pace's first
test showed that rounds always met low slots first, so under a short supply the rest starved. Rounds are now scattered by a prime stride.

## The estimate

| Correction at a read | Bays | Air | Air's false claims, estimated over scored |
|---|--:|--:|--:|
| `booked x (failed / risk - 1)` | 2.54, 2.61 | 5.93, 5.88 | 1.16, 1.14 |
| `stakes since a random moment x (failed - risk)`, kept | 2.51, 2.59 | 4.90, 4.94 | 0.98, 1.00 |

The second needs no stated risk, so it also works for a model that is sure and wrong. (Its air runs had a fault in retries that raised no contacts but
failed one hour; see below.)

The poller's side was the harder one. When the shared model arrived, its forecast at 65 s held a district's shift and the corrected tails, both
learnt at greater ages.

| The poller's errors, estimated over scored | Bays, missed | In-step air, false | Neighbours' air, missed |
|---|--:|--:|--:|
| From the full forecast | 1.08 | 1.26 | 1.16 |
| From the sensor's own curve, corrected against the full forecast | 1.02 | 0.86 to 0.91 | 1.00 |
| From its own curve, corrected against that curve, kept | 1.04 | 0.96 to 0.99 | 1.05 |

These runs still had the forecaster's fault that stopped reads in new districts. For bays the poller stays 2% to 4% high beside our own estimate, and we
did not find why. The margin pays for it.

Two blind spots remain. In a test town whose reads all come at one age, the network's curve sags before that age, and both estimates ran 20% to 30% low.
And a model that turns sure of everything stops the reads that would expose it: we had deleted the audits, and the first ruined model went unnoticed. Audits
now hold up half of the usual pace, which cost 209 reads in a day of air. Models with wrong last readings are noticed within ten minutes. Wrong habits alone,
with a quarter more surprises and errors a little up, raised no warning under the threshold of that time.

## The controller

| Bays, seed 12 | Contacts | Use of the day, worst hour, quiet places |
|---|--:|---|
| The old stack with renewals | 2.66 | 0.96, 1.01, 0.90 |
| The plain rule, margin of 3 deviations of measured variance | 2.52 | 1.02, 1.07, 1.09 |
| Repaying what was overspent, 5 deviations | 2.64 | 1.00, 1.01, 1.01 |
| The estimate's own error in the margin | 2.73 | 0.97, 0.98, 0.98 |
| A wider one, about as kept | 2.78 | 0.95, 0.96, 0.94 |

- **The new controller saves nothing.** At equal use it costs bays about 4% more than the old stack, which used more of the allowance for false claims
  and had `Upsets`. We kept it because it is one rule, steered by an estimate that can be checked.
- We expected measured variance to be the whole margin. For bays it is the smaller part: the estimate's bias decides, and the margin sits near its ceiling.
- For air the margin and the hourly boost are dear, since lumps are found after the fact. A boost of up to 30 cost 5.5, and up to 8 cost 4.9. No repayment
  and a boost of 2.5 saved 0.4 to 1.0, but the error of counts then used 0.93 to 0.95, and herds and quiet places need the boost.
- Deleting the cap on answers per reading changed no day's figure, and we deleted it. Then one night hour of seed 31 used 1.0 to 1.28. At 30 answers it used 1.08, and at 15, 0.93.
- Without the sensor's own surcharge at its limit, bays cost 2% to 3% more. It stays, as does the doubt of sure forecasts, which only a bad model needs.
- A simpler rule for outages that end together found them late, and one air hour used up to 1.44. Listed silent sensors are now tried on a schedule, which gives the rule its evidence.

| Constants | Release | Now |
|---|--:|--:|
| Named, in the code that steers | 55 | 25 |
| Named, in all of `core.plan` | 148 | 127 |

The aim was a third. The rest belong to demand, rations and retries, which were not redesigned, and renewals, the pace and the report added some. The tolerance
(a tenth plus 0.2 points, doubled for a part, and 3% unchecked) is the published meaning of `quality_poll_s`, and so has the same numbers as the lab's gates.

## Under pressure

| Unverified true matches (10% allowed) | Before | After |
|---|--:|--:|
| Gateways of 9 reads a second | 56% | Passes |
| A radio with a median of 700 ms | 41% | Passes |

A read for `confidence=1` may borrow from a full gateway, `top` reads as deep as the measured lateness needs, and a late sensor gives way to a verified one. The last has
a price: the lab scores the nearer sensor as missed, and on the slow radio its least-asked places went from 0.83 to 1.05 of their allowance to 1.17 to 1.37. With a wait of
one second no answer can pass both gates there, and we chose what the app asked for.

| Herd of 5,000 over its twin, docks | Ratio | Use of the last burst |
|---|--:|--:|
| 5 queries count at once | 1.11 | 0.87 |
| No boost for a herd's place | 1.02 | 0.89 |
| 3 at once | 1.02 | 1.00 |
| 4 at once, kept (three seeds) | 1.00 to 1.03 | 0.72 to 0.87 |

With thin demand, 6.4% of bays were unchecked while an unchecked sensor could cost at most 0.3 of a wrong one, and 4.1% at 2, for 1.77 contacts against 1.41.

Neighbours' air failed `quality` at 9.2 contacts however the controller was set. The one honest app was being rationed, which also hid its errors from the estimate.
At a ration of 12 it passed at 11.1, and 18 changed nothing. Rationed apps' answers now count in the operator's figures, though in no price.

## The old stack beside the new

The figures in the manual are of 743e5d7. A first set of final runs was stopped after four minutes, unread, when the forecaster's fault came to light. The patrol of unread
districts came later. With it (46a822b), each kind of `harborline-day` run alone on seed 12 cost within 0.01 of the same run without.

The old stack is the commit before 19817e5: the old controls and the storm alarm, with `max_age_s`. Seed 12, all sources, one server, one run each.

| Scenario | Stack | Bays | Docks | Air | Rivers | City | Gates that failed |
|---|---|--:|--:|--:|--:|--:|---|
| `harborline-day` | Old | 2.74 | 4.27 | 4.23 | 4.90 | 3.22 | One bay hour, by a hair |
| | New | 2.91 | 4.80 | 5.07 | 4.51 | 3.50 | None |
| `day-independent` | Old | 2.73 | 4.36 | 4.04 | 4.76 | 3.19 | None |
| | New | 2.91 | 5.01 | 4.81 | 5.31 | 3.52 | None |
| `day-neighbours` | Old | 2.93 | 4.21 | 7.75 | 9.97 | 4.13 | One river hour; `abstaining` and `tails` for air |
| | New | 3.03 | 4.82 | 10.56 | 5.30 | 4.46 | River hours; `abstaining` for air |
| `day-flood` | Old | 2.93 | 4.22 | 9.23 | 9.14 | 4.31 | `quality`, `abstaining` and `tails` for air; `slices` |
| | New | 3.08 | 4.80 | 12.39 | 5.23 | 4.76 | Two river hours |

**The new stack costs 8% to 10% more on every truth.** It buys margin: no hour of ten unseen days failed on the first two. It did not buy passing on `day-neighbours`, where it reads rivers half as
often as the old stack and fails more of their hours. The margin's ceiling went from 0.6 to 0.7 for the bays' sake just before the final runs, with no tuning run after it. Docks pay for it: they used
under 0.9 of their allowance at 4.3 contacts on the tuning seeds. Next we would find the 2% to 4% bias in the bays' poller, which would let the margin shrink for all.

In a small city (40,000 sensors, a storm over 6,000), five times the queries during the storm took its costliest minute from 2,779 contacts above calm to 3,304. Both miss the proportionate 1,200, probably since
each small shard's pace holds 512 reads in hand. A storm with a surge was not run at full size.

## Tests that changed

The tests of `Trust`, `Upsets`, `Lumpiness`, `Payment` and `ErrorTally` went with them; `MultiplierTest`, `DoubtTest`, `QualityTest` and `EstimateTest` cover what replaced them.
That the weight of counts falls again is now tested over ten hours, not five, since its window is a day. The test town keeps a ration of 8,
which its greedy app can exceed by a wide gap.

## Winning the cost back

That controller made 3.53, against 3.22 for the stack before it. Below, each figure is one day of one kind on one server (`stress --kinds`), on seeds 12 and 31 to 35 with
all sources. Hours are against the mean of two pollers. Two runs of one seed differ by 0.01 to 0.03 in use, so smaller steps mean little.

### Where the contacts went

`harborline-day`, seed 12:

| | Contacts | Waiting | Ahead | Renew | Retry | Verify | Use: missed, false | Worst hour | Least-asked | Unchecked |
|---|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|
| Bays | 2.92 | 2.15 | 0.53 | 0.06 | 0.13 | 0.03 | 0.95, 0.85 | 0.92 | 0.94 | 2.2% |
| Docks | 4.83 | 1.40 | 2.80 | 0.27 | 0.17 | 0.18 | 0.88, 0.86 | 0.80 | 0.76 | 2.4% |
| Air | 5.16 | 0 | 3.40 | 0.93 | 0.78 | 0.04 | 0.75, 0.76; listings 0.78 | 0.75 | 0.66 | 2.3% |
| Rivers | 4.55 | 0.13 | 0.29 | 3.65 | 0.21 | 0.25 | 0.73, 0.75 | 0.80 | 0.73 | 0.3% |

Docks and air were nowhere near a gate. One margin of 16% served all, and the docks' payment took half of the day to fall from its first guess. Renewals were not early (20 s in 900)
and go only to listed sensors. Rivers are their `max_age_s`, plus what the radio loses and the lab's own `confidence=1` queries: no price moves them by more than 0.2.

### What paid

| Change | Evidence |
|---|---|
| The poller's `top` answers are judged whole, by the code that judges ours | A closed form for matches pushed out was 1.6% high. The bays' poller went from 1.03 of the truth to 1.01, on three seeds. |
| A margin for each constraint, from its estimate's measured error | Docks 4.83 to 4.34, air 5.16 to 4.40 |
| Payments in contacts a sensor-hour for a share of errors | In wrong answers the four kinds settled between 10 and 60, and thin demand hit the ceiling of 500. In these units all settle between 100 and 400. With thin demand rivers now pass. |
| A floor under the payment | In a calm, neighbours' air let it fall to 1, and a boost of 5 then bought nothing: an hour used 1.39, and 0.76 with a floor |
| A reading may carry a fifth of an hour's tolerance, not 15 answers | Docks 4.30 to 4.00, with the new units |
| Quiet places are held over a day | Their four-hour window chased each night's false claims with a boost of 4 |
| Silent sensors are tried about once in `max_age_s`, not twice | Air's retries 0.78 to 0.54 |
| A level that drifts across an edge catches the poller once | Its risk just before the crossing had been booked until the next reading. The poller's missed over the truth: cold stores 1.23 to 0.98, the flood's rivers 1.21 to 1.06 and 1.15. |
| A herd counts once, though it lies across cells | Below |

The doubt of sure forecasts went when the forecaster gained a quick calibrator: air cost 3.82 with it and 3.88 without, rivers 4.68 and 4.80, cold stores the same.

### What did not

| Idea | Result |
|---|---|
| Quiet by the demand on a query's sensors, not by its cell | It picks remote listings, the dearest to mend: bays 2.95 against 2.77, and docks 4.09 against 3.94 |
| Cells of 70 m for quiet places | No better than 140 m |
| A weight of counts that follows the last minutes' error | Air 4.61 at a use of 0.86 and 4.71 at 0.82, against 4.22 at 0.93: about the curve of a steady weight |
| Settling in two hours | The same for bays; air's listings used 1.05 |
| Correcting by the sensor's own curve, half and half | It mends air's worst hour as a wider margin does, but the flood's rivers cost 7.5 against 5.9 |
| A smaller margin for herds | It met the herd's cost, and failed its quality |

### Why not 2.7

- **Bays** pass `quality` near 2.5. The least-asked half then uses 1.07 to 1.09. The planner cannot know which places a scorer will call least asked, and its own quiet
  cells look about a tenth better than those do. Holding that slice costs about 0.15, and a margin for five seeds in a row as much again.
- **Air** is held by the error of city-wide listings, which comes in lumps that only readings reveal: 3.58 contacts used 1.05 of it, and 4.22 used 0.93.
- **Rivers** cannot go under about 4.3.

We first landed thinner margins, near 3.2 for the city. Over fifteen tuning days of bays, one used 1.00 of the day's allowance and failed an hour, and four failed the least-asked half or
came within 0.02. Five clean seeds in a row would have been a coin toss, so we gave some back.

### A failure that no estimate could see

On `day-neighbours`, seed 33, bays used 1.04 of `quality`. Our estimate of the poller's missed matches was right in number. But the busiest place was in an outage for seven hours. We listed its
silent bays as unchecked, which the score leaves out; the poller listed bays farther off, and gained a fifth more answers with no error in them.

### The herd

With a higher ceiling for a herd's boost, 5,000 queries cost 1.27 times what 50 did, and 1.23 at a ceiling of 12. We blamed the boost. A trace showed the herd lying across two cells: the great
one was a herd in both and counted twice, and the small one was a herd only in the fuller. Queries near the latest rush now join its cell, and the docks alone cost 1.01 with their gates passed.
The same trace of multipliers showed steady places being taken for herds by chance, with boosts of up to 100, so a rush must now exceed what the place's usual rate explains.

### Warnings

None had been up at the end of days that failed, since those failed by an hour or by calibration, and neither was watched. Both are now, with counts. Contradicted forecasts are counted against the
sensor's own curve, and only where it was sure, because the calibrator hides a wrong model within a minute. That warning was up for 7% of a passing day of air, during its lumps.

### Constants

The aim was about 60, and `core.plan` still names about 130, array offsets and table sizes included. The controller's are few; the rest belong to demand, rations, verification and retries.
We found one mechanism that earned nothing, and did not inline numbers to lower the count.

### Tests

The weight of counts falls within five hours again, the town has the default ration of 12, and habits that turn wrong are again noticed with the estimate within bounds. A greedy app's
spell may cost 9.75 over the calm town's, the share of the ration first allowed; it had been 10.5 and 10 in between. `DoubtTest` gave way to a test that unforeseen changes buy reads while they last.

### The unseen seeds

At c7e90fb, drawn from its hash, each run once:

| `harborline-day` | Bays | Docks | Air | Rivers | City |
|---|--:|--:|--:|--:|--:|
| 551338 | 2.71 | 4.16 | 4.11 | 4.56 | 3.16 |
| 521319 | 2.75 | 3.71 | 3.83 | 4.55 | 3.10 |
| 932047 | 2.86 | 3.96 | 4.25 | 4.49 | 3.26 |
| 593470 | 2.85 | 3.78 | 3.96 | 4.66 | 3.20 |
| 25618 | 3.03 | 4.07 | 4.35 | 4.60 | 3.41 |

The mean is 3.23, which only draws level with the old stack's 3.22 on seed 12. On the last seed our estimate for bays was 8% low, so the wider margin was needed. Rivers on `day-neighbours` now cost 6.2
where they cost 5.0, on other seeds, and still fail hours. Three of 1,350 jumps were late by 26 to 303 s. We suspect silent sensors, which are now tried less often, and did not check.
