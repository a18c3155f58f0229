# Armed reads

Arms were [removed in 0.5.0](retiring-arms.md).

By reads alone we are within a tenth of the floor. A read can also leave a request behind: report when you next cross these edges.
Unless a row says otherwise, figures are contacts a sensor-hour from `stress --kinds KIND --servers 1` on `day-armed`, seed 12, one
run each. The planner and the forecasts were being rewritten meanwhile, so rows compare only within a table.

## Who keeps the budget

A report is a contact that no leader charged. Three ways to bound it:

| Ledger | What the server must know | What it costs |
|---|---|---|
| Hold tokens for the arm, as an open charge | When each arm has ended, which a lost report or gateway hides | The bucket holds 3, so an arm gets one report and one repeat, and every crossing needs a read to arm again |
| A least gap between reports, and a ledger shrunk by that rate | One flag | The sensor is mute for 304 s after every report and every read |
| **The same with a burst:** the sensor earns one transmission a gap and saves 3 | One flag | The device must count |

We built the last, in which the other two are terms of an arm. At first we measured the first only as its policy, a single
report. Ten hours from 04:00:

| | Bays | Missed, % | Unchecked, % | Air |
|---|--:|--:|--:|--:|
| One report an arm | 0.63 | 1.31 | 3.28, over the gate | not run |
| Least gap, as stock CoAP has it | 1.50 | 2.51 | 1.85 | 3.49 |
| Gap and a burst of 3 | 0.64 | 0.33 | 0.38 | 1.82 |

The middle row ran later than the others, with newer forecasts. **The burst is most of the gain, and a stock CoAP device does not have it.** Crossings
come in clusters, and a device that is mute after each misses just the ones that follow.

Held tokens were later built with their own ledger, in a590506, and removed in the next commit. An arm held two transmissions, and each probe paid
for itself and for both, since nobody knows whether they were spent. That leaves 9 probes an hour, and no quick retry. The same ten hours, on one commit:

| | Bays | Missed, % | Least-asked half | Air | Jumps wrong after 10 s |
|---|--:|--:|---|--:|--:|
| Held tokens | 0.58 | 2.10 | fails | 1.76 | 8.7% |
| **Gap and a burst of 3** | 0.52 | 1.13 | passes | 1.51 | 1.4% |

Every two reports cost a read, and a sensor that has spent them is deaf to a jump until it is worth one. More tokens would need fewer reads, but leave
only 5 probes an hour at four, for verifying too. We did not run that. The gap stays.

Half of the budget goes to reads because a bucket of 15 an hour still holds two, so a lost read can be retried at once. Neither side needs the
other's count, and so failover, splits, lost arms and gateway restarts cannot touch the promise. Only the changes of regime needed thought. A
sensor with savings, armed just after 30 quick reads, would make contact 31; so savings start from nothing. One that spends them and is then
cancelled would too; so a confirmed cancel costs the ledger 3 reads. `SharedBudgetTest` drives both.

## How a report finds its leader

A gateway knows nothing of shards. Naming the group in the arm breaks at a split, and telling the gateway each sensor's leader is a wave of
messages at every failover. So an arm carries its kind and cell, a leader watches a range, and the gateway keeps each sensor's latest report
until a leader says that it is committed. A deposed leader cannot say that, since it cannot commit. Nothing is armed again after a failover.

Every probe replaces the arm, and leaves 63 numbers for its reports. A plain read beside a live arm would have made the later reports look
older than the read.

## What silence is worth

| Guess | What happened |
|---|---|
| Bayes: multiply the odds of a crossing by the chance that the arm is lost | Air failed calibration and `tails` (0.042, 2.6). Where the forecast said 0.84 and the sensor was silent, it stated 0.16 and 0.002 were wrong: the forecast was at fault, not the arm. Risk is now the chance of a lost arm times a forecast capped at 0.3. |
| Lost arms are rare | Air monitors go through gaps and come back unarmed, 4 to 8 times as often as first assumed. Each read of an armed sensor now tests its silence. |
| A mute sensor has the plain forecast | It stated 0.60 where 0.44 happened, because a mute sensor is one that flutters. Whether it reports as soon as it may is a free test, and corrects that. |
| A lost report is repeated in seconds | Not when it spent the last saving. Young words were wrong 3 to 5 times as often as stated. |
| An arm that has used its 63 reports can wait for `max_age_s` | Those few sensors made up air's middle bins (0.056). They are armed again within a gap. |

Air still failed calibration on every seed (0.033 to 0.046), and we had blamed the shape of the risk within a gap. Dumping each case beside its true value showed
something else. Fitted afterwards to the muted cases of 12 hours:

| Correction of the plain forecast by | Calibration error |
|---|--:|
| Its size | 0.040 |
| And its age | 0.032 |
| And the direction in which the value would have to move | 0.009 |
| And four further terms | 0.007 |

A spike comes back down, and a dip seldom comes back up; one factor for both was wrong for each. `Recalibration` learns this as it runs. Three more faults showed on the way:

- Testing a look at the sensor's next word counts each crossing at once, and each silence hours later. A queue now tests silences when they happen.
- Counting leaps as crossings failed docks (0.033), since silence has already ruled a leap out. Leaving them out, and a term for which edge it is, gave 0.009.
- Once sensors had periods, reads found crossings that were only waiting, and took them for lost arms. The stated risk of silent monitors was ten times the true one.

Reports come because the value changed, and reads of armed sensors mostly because it did not, so neither trains the forecasts.

## Lost arms

A sensor that restarts just after a report has lost its arm, and nothing tells us. Only a read finds that, and we saw no cheap way to choose whom to read: a flutterer
that falls silent has nearly always just calmed down. So a lone loss is priced, by a rate that reads teach, and lasts until the word expires. The loss that a real
city should fear is shared, as in a power cut, and a rate learnt over hundreds of cases would have been far too slow for it. `LossWatch` sums the evidence of the reads that
are made anyway, for each gateway, and ends all its arms. A test covers it; no scenario has such a cut.

No list of contacts can hold a report that nobody heard, so `sensors contacts` no longer calls an armed sensor's complete. Listing the repeats that were heard would have
cost log entries, and left it incomplete still.

A report was dated when it was heard, and an outside check found late ones passing a `max_age_s` that they were over. A report now counts as 10 s old, and the lab's device says the age of a
repeat. A stock device that repeats an old value with no time in it can still be up to 45 s older than we think.

## Which arm

**Periods replaced long gaps.** We added the period for storms, and expected it only to cost errors. On 150 recorded bays for a week, outside the product:

| Terms | Contacts | Time wrong, % |
|---|--:|--:|
| At once | 0.96 | 0.04 |
| A period of 120 s; a gap of 900 s | 0.95; 0.86 | 0.9; 1.2 |
| A period of 600 s; a gap of 2,400 s | 0.61; 0.67 | 5.2; 5.2 |
| A period of 1,200 s; a gap of 3,600 s | 0.47; 0.57 | 8.4; 8.5 |
| Report only what has lasted 600 s | 0.43 | 8.0 |

A gap lets a short stay through and then mutes what follows; a period skips the stay. Waiting for a change to last is a little better still, as is a period chosen for
each bay with hindsight, but CoAP cannot ask for the first and terms outlast any forecast of the second. Whole days of bays:

| Period | Contacts | Least-asked half missed, % (2.68 allowed) |
|---|--:|--:|
| Only for storms, with long gaps | 0.48 | 3.00 |
| Price over stakes, at a price of up to 1 | 0.46 | 3.09 |
| The same, only from 2.5 gaps | 0.47 | 2.80 |
| At up to 0.5, from 1.5 gaps, and up to `max_age_s` | 0.46 | 2.42 |
| The same under the controller that pays by shares of errors, whose floor replaced our ceiling | 0.44 | 2.33 |

Two kinds of read were wasted. Sentinels were bought for neighbours that were armed (0.07 by day). And a read was valued as if an armed sensor's risk would go on growing, when
its next look ends it. Of the bays' 0.44, 0.03 is the lab's verifying queries and 0.02 is learning about bays that nobody asks for.

**Before periods,** the gap did that job. It was the time in which the wrong answers resting on a sensor reach the price. A standing arm with such a gap is a poller that sends
nothing when it has no news, so we seldom need to choose between arms and reads. Whole days of bays:

| Policy | Contacts | Missed, % | Least-asked half |
|---|--:|--:|---|
| Gap by a price of at most 0.1, with the old forecasts' sentinels (0.04) | 0.57 | 0.17 | passes |
| No arm under a level of demand, at two levels | 0.54, 0.54 | 0.41, 0.30 | passes |
| Gap by 4 times the price, at most 0.2 | 0.48 | 0.45 | passes |
| At most 0.5 | 0.48 | 0.68 | fails |
| At most 1 | 0.47 | 0.94 | fails |
| 16 times the price, at most 0.05, and a burst of 2 | 0.45 | 0.76 | passes |

We expected the price to turn the unused allowance (2.3%) into contacts. It runs to its ceiling within hours and buys little. Terms are set only
at a read, and the sensors that report most are read least. Most reports come from quiet bays, and there the least-asked gate binds long before
`quality` does. Leaving those unarmed costs as much in renewals. With half of the fleet armed, 4 times the price gave 1.05 against 1.04 for once the price,
and worse quiet places, so we kept twice the price, at most 0.3. For docks and air, longer gaps saved 13% and 8%, and left 8% of jumps wrong after 10 s.

## A collapse with stock devices

With `firmware: stock-coap` the first version made 7.0 contacts for bays and 9.3 for air, and failed `quality`: far worse than no arms. Each
read muted the sensor, so it was read again. And the planner judged the poller by reported crossings alone, so each read that found one
first shrank the allowance and bought more reads. Crossings found by reads now count, and such a device is left to reads while it is read
oftener than it could report. Refusing reads while it is mute changed nothing after that (1.49 and 3.46), and was dropped.

## Storms

Thousands of sensors behind one gateway cross within three seconds. We had written that nothing in CoAP spreads them out, but `c.epmin` does: sensors that look once a
period, each at its own phase, report in turn. A cap on arms was no use, as a gateway could then hold only 200.

No period can both bound the worst case and show a jump in 10 s. A gateway with 750 armed docks, monitors and gauges would need 75 reports a second, and has 40 to spare. So only
a *leap*, half the span of the asked edges, is hastened, to a random moment within 8.5 s. **The bound is therefore statistical:** a storm in which over 300 sensors of one gateway
leap together still breaks it. Stock CoAP has no leaps, so it gets the bound and not the 10 s. A sensor keeps its last saving for leaps, which also mended most of the jumps that a
mute had hidden.

Waiting must lower confidence. `RushWatch` sees a gateway's rate of reports rise, and sensors that have yet to look are doubted, in the direction that their neighbours went. For ten minutes
the risk is also the forecast's rise over the last period, without which rising rivers stated 0.008 where 0.04 were wrong. These were fitted on a tenth of the storm's city, on its own seed.

Reports come on top of the storm's reads, and on three of four small storms the worst minute was over its limit. Shrinking the reads' allowance by the armed share left that minute alone on the worst seed,
and charging reports to it cut the minute by 2% and 10%. Each failed a slice that had passed, so neither was kept.

Past its capacity, the gateway hears what it has room for,
which also bounds the log, and says when it missed some. We first took a quarter of its reports as lost for 90 s, and `tails` failed for three kinds. We guessed that
sensors spend their savings on unheard repeats, and took 40% as lost for a whole gap; calibration then failed for three kinds. The true values in a storm over 40,000
sensors showed that both were wrong. While the crowd lasts, silence was false three times as often as stated, and ten seconds after it only an eighth as often:
most repeats get through. The three shares in `ArmedOdds` come from that one run, on the storm scenario's own seed.

## CoAP

Checked against version 12 of draft-ietf-core-conditional-attributes, sections 3 and 4, and run against libcoap 4.3.1. We could not get all of RFC 7641: we read section 4.1 itself, and
3.3.1, 3.4, 3.6, 4.2 and 4.5 as others quote or summarise them. That changed three things. An error now ends an observation, so its repeat is no further report. A message id marks a
repeat for 247 s and not for ever. And the lower limit goes in `c.lt`. What differs on purpose:

- The draft wants a cancel to repeat the conditions, which a restarted gateway has forgotten. The RFC has the device go by the token. One that does not gets a reset at its next report.
- The RFC suggests registering again when `Max-Age` runs out. That would be a contact a minute.
- The token is a hash of the sensor's name and address, and so can be guessed by whoever knows both.
- `c.gt` and `c.lt` both fire in either direction, so a device takes two edges, and the nearest go first. A boolean resource takes neither.
- A random token for each arm would leave the old observation running. A fixed token and port replace it, even after a restart. The token then cannot
  tell an answer from an old notification, so only an answer inside the acknowledgement verifies.
- With `c.con=1` a device whose gateway has gone drops its arm after five tries. Those repeats ignore `c.pmin`, and one that the gateway never hears cannot be counted;
  `c.pmin` is a tenth longer than the gap for them.
- A device that sends a notification whenever `Max-Age` runs out is within the RFC, and is an offender to us.
- libcoap's example ignores every condition. No device that honours them has been tried.

## Dead gateways

The log holds each gateway's boot and condition, since silence counts only while the gateway listens. The same entry marks its sensors as cut off on
every replica, so a query no longer even asks the leader for them. Before, a silent gateway looked busy, and a query tried it again until its wait was over.

## The first published runs

The days and the lost server are of 9050210, on the five seeds that 6eb1d0f draws (32652, 330077, 407248, 541914, 651007), and the storm is of ff87e04. The
planner and the forecasts changed after both. The five-poller rule for hours was not run. The tuning runs above from "Which arm" on had a fault in the
forecasts, since mended, that stopped reads ahead in some districts.

Air's calibration is what we could not hold then. It moved between 0.028 and 0.056 with each change, because an armed fleet's middle bins are nearly all mute
flutterers, and one correction for the end of a gap does not fit its start. We left it at 0.033 to 0.046. In `day-half-armed` the fault is elsewhere: unarmed monitors
were as far off in `day-neighbours`, with no arms at all (0.096 at d937591).

Earlier storms, with an hour of warm-up, made 31,999 and 31,532 contacts above calm and offered 3.4 times capacity; they missed calibration from 2 minutes for two and three kinds.
An earlier lost server made 1.095 times the contacts. Of 200 burn seeds with arms, 199 passed; the other found a fault in moving replicas, since mended.

## The second published runs

All are of a92d474. The seeds come from the hash of a commit just before it, and each ran once. The five-poller rule for hours was not run.

| Seed | `day-armed` | `day-half-armed` | Its air | What it fails |
|---|--:|--:|--:|---|
| 337299 | 0.748 | 1.63 | 1.78 | Four measures of river hours, an air hour, air's calibration (0.050) |
| 962303 | 0.687 | 2.24 | 5.95 | Five measures of river hours, a bay hour |
| 811214 | 0.702 | 1.66 | 1.81 | An air hour, air's calibration (0.047) |
| 746601 | 0.694 | 1.56 | 1.74 | An air hour |
| 708155 | 0.710 | 1.66 | 1.88 | Two river hours |
| 12, tuned on, at a commit 20 minutes older | 0.698 | 2.21 | 5.67 | Two river hours |

`day-armed` passes every gate on all six. In the mixed fleet the least-asked half now passes, but **it costs more than before** (1.75 against 1.56, on other seeds; bays 1.32 against 1.11).
Periods spend errors that reads of the unarmed half must win back, and the controller changed too; we did not separate the two. Our trials of the mixed day, a kind or two at a time, had all passed.
They misled us: `--kinds` draws another week, and none of them had restless air. Stock CoAP fell from 1.90 to 1.52 on seed 12, and its jumps right in 10 s from 64% to 16%, which is the price of its bound in storms.

Small storms on four seeds offered a gateway 0.68 to 0.75 of its capacity, and one with stock devices 0.70. In the larger city the scenario's seed gave 0.73, and seed 337299 gave 1.02; we guess at leaps, and did not look.
Calibration from 2 minutes got worse there, for all four kinds on the scenario's seed (0.032 to 0.073), where only docks had missed. The small storm that we fitted on probably had too few cases to fill the middle bins.

The lost server went from 1.08 to 1.30 times its twin's contacts, and its bays' calibration is 0.052 against the twin's 0.009. We suspected a false rush at the new leader, but a small
copy showed none. There the unarmed bays were as far off before the kill (0.059). The cause is not found.

Two runs of 40 burn seeds with arms passed, the second on a92d474.
