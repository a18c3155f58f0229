# Armed reads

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

We built the last, in which the other two are terms of an arm. So the first was measured only as its policy, a single report, and not
with its own ledger. Ten hours from 04:00:

| | Bays | Missed, % | Unchecked, % | Air |
|---|--:|--:|--:|--:|
| One report an arm | 0.63 | 1.31 | 3.28, over the gate | not run |
| Least gap, as stock CoAP has it | 1.50 | 2.51 | 1.85 | 3.49 |
| Gap and a burst of 3 | 0.64 | 0.33 | 0.38 | 1.82 |

The middle row ran later than the others, with newer forecasts. **The burst is most of the gain, and a stock CoAP device does not have it.** Crossings
come in clusters, and a device that is mute after each misses just the ones that follow.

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

Reports come because the value changed, and reads of armed sensors mostly because it did not, so neither trains the forecasts.

## Which arm

The gap is the time in which the wrong answers resting on a sensor reach the price. A standing arm with such a gap is a poller that sends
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

Thousands of sensors behind one gateway cross within seconds, and nothing that CoAP can express spreads them out. The gateway hears what it has room for,
which also bounds the log, and says when it missed some. We first took a quarter of its reports as lost for 90 s, and `tails` failed for three kinds. We guessed that
sensors spend their savings on unheard repeats, and took 40% as lost for a whole gap; calibration then failed for three kinds. The true values in a storm over 40,000
sensors showed that both were wrong. While the crowd lasts, silence was false three times as often as stated, and ten seconds after it only an eighth as often:
most repeats get through. The three shares in `ArmedOdds` come from that one run, on the storm scenario's own seed.

## CoAP

Checked against draft-ietf-core-conditional-attributes as its editors have it, and against libcoap 4.3.1 for what RFC 7641 asks of tokens, resets and cancels.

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

## The published runs

The days and the lost server are of 9050210, on the five seeds that 6eb1d0f draws (32652, 330077, 407248, 541914, 651007), and the storm is of ff87e04. The
planner and the forecasts changed after both. The five-poller rule for hours was not run. The tuning runs above from "Which arm" on had a fault in the
forecasts, since mended, that stopped reads ahead in some districts.

Air's calibration is what we could not hold. It moved between 0.028 and 0.056 with each change, because an armed fleet's middle bins are nearly all mute
flutterers, and one correction for the end of a gap does not fit its start. We left it at 0.033 to 0.046. In `day-half-armed` the fault is elsewhere: unarmed monitors
were as far off in `day-neighbours`, with no arms at all (0.096 at d937591).

Earlier storms, with an hour of warm-up, made 31,999 and 31,532 contacts above calm and offered 3.4 times capacity; they missed calibration from 2 minutes for two and three kinds.
An earlier lost server made 1.095 times the contacts. Of 200 burn seeds with arms, 199 passed; the other found a fault in moving replicas, since mended.
