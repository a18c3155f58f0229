# Devices that send every change

**The problem.** A bay that sends each change faded into doubt like any other, so a plain store of last values answered better.
Its silence is evidence, but only while somebody is listening. If the cluster is wrong about that, a whole street keeps sure labels that nothing supports.

## How the cluster knows that a source is up and current

- *Infer it from traffic.* A source with an hour's backlog is busy, and a small one is quiet while well. Rejected as the main test.
- *A watermark in each shard's log.* It is exact, but costs an entry every few seconds for each source and shard, and a source does not know the shards.
- *The source states it.* Built. Every 5 s it says that it has listened `since` one time, and that all it heard `through` another has been acknowledged.
  The MQTT bridge takes `through` from the broker's last answer and its own oldest waiting reading, so a frozen broker and a backlog both hold it back.

A statement is passed to every server and kept in memory only. So all that can go wrong with it ends in the same way: it grows 30 s old, and silence stops counting.
Failovers and splits need nothing more, since acknowledged readings are in the log, and only a replica that is known to be current gives a sure label.

What can lose an acknowledged reading is recorded in the log, as the loss of the flag `LISTENED`: a restore, a forced recovery, and a new place, gateway or heartbeat.
Only a prompt push sets the flag again. A late one may be a replay of an old file. Any break in coverage likewise waits for each sensor's next push, however short it was.
That wastes up to one heartbeat of certainty after a restart. Weighing a gap by its length would save that, but needs the history of gaps in every replica.

A source can be connected and still hear nothing, when the network behind the broker is down. So traffic is kept as a second test:
once more heartbeats in a row have failed than its loss explains, the leader logs that the gateway is deaf, and all its sensors must push again.
That was too slow, and [silence now counts only up to the source's last message](what-a-source-cannot-know.md#a-source-that-is-connected-but-deaf).

## What silence is worth

The chance of a change is the forecast's, times the share of messages that are lost. The time after `through` counts as wholly unheard.

We first multiplied the *odds*, as Bayes' rule suggests. That passed with hourly heartbeats, but not with longer ones: a forecast levels off because changes undo each other, while every change would have broken the silence.
So the loss now counts for more with age, up to three times. The table has wrong over stated, for labels that state under 1%, on 1,750 recorded bays with no reads and a heartbeat every six hours.

| Silent for | Under 15 min | To 1 h | To 3 h | To 8 h |
|---|--:|--:|--:|--:|
| Odds times loss | 1.33 | 1.86 | 1.71 | 2.43 |
| Chance times a growing loss | 1.11 | 1.48 | 1.27 | 1.16 |

The growth was fitted on that run. It leaves docks more doubtful than they need be.

Loss is the greater of the missed heartbeats and the unannounced changes. Heartbeats alone would miss a device that was registered wrongly and sends no changes, which is the likeliest mistake.
A new gateway is taken to lose a quarter, so that it must earn its certainty.

- A heartbeat stands in for the kind's `max_age_s`, but not for a search's own. `age_s` stays true.
- A read makes up for one lost heartbeat. Otherwise 3% of the fleet would need a read every few minutes for an hour.
- Neither pushes nor reads of such a sensor train the forecasts. Changes taken for samples [invert them](samples-or-changes.md), and its reads show only what was lost.

## Why the last value wins without reads

With no reads, we should err no more than a store of last values, and we do not. These runs have 1,750 bays and 250 docks, for one day on one seed. A few bays make most of the errors, so the bays' differences are small beside chance.

| Missed / false | Bays | Docks |
|---|--:|--:|
| The last value | 1.65% / 1.06% | 0.12% / 0.12% |
| Harbinger | 1.73% / 1.04% | 0.19% / 0.12% |
| Harbinger, if the radio garbled nothing (the last value then has 1.63% / 1.06% and 0.11% / 0.11%) | 1.70% / 1.04% | 0.12% / 0.12% |
| Harbinger, with the forecast held still for one period once a heartbeat is overdue | 1.61% / 1.00% | 0.19% / 0.12% |

- **Docks.** One message in a thousand is garbled. The store ignores it, and is usually right. We take the sensor's probability away, and the score counts that as a miss. That is [the rule for unusable readings](unusable-readings.md), and it stays.
- **Bays.** Once a heartbeat is overdue, the plain forecast takes over, and often says that the bay has changed. But a lost heartbeat explains the silence with one loss, and any change since would take a second. Forecasts of 0.65 came true 0.91 of the time.

Holding the forecast still meets the target for bays, and lowers their calibration error from 0.074 to 0.054. It was not kept. An overdue heartbeat is also the only sign of a dead device or of a part of the network that is down.
The lab does not score dead devices, so it shows that option's gain and hides its harm. **So the target has no cure that keeps both rules.**

## Wrong guesses that tests found

- An early push with the same value was counted as a heartbeat that came. It is just what follows a lost change, so with daily heartbeats losses *lowered* the measured loss, and sure labels were wrong 3.5 times as often as stated.
- Setting a sensor's uplink schedule cleared its counts of lost messages.
- A server with old metadata refused the first statement of a new gateway.
- `status` said that the pushes of such sensors had stopped, because it expected them at even times.
