# Checking the feed, the sources and savings

An independent check read [the feed](feed.md), [the fixes of sources](what-a-source-cannot-know.md) and [savings](savings.md), and then used them on real servers, on the day that the feed's formats froze.
The machine was overloaded fivefold or more, so nothing here is a timing, and some runs did not finish.

## What broke

All of these are fixed. The first three were found by reading, and then shown before they were fixed.

| Fault | How it showed | Cure |
|---|---|---|
| **A silent gap.** A kind was added, filled and deleted while a reader of all kinds was away. | A real server gave that reader an empty 200. Its cursor named only the kinds that it had met. | The metadata counts deleted kinds, and the cursor has that count. |
| **The feed could fill a disk.** Room was checked every 30 s, and never during a copy, which runs at 32 MB a second. | In a simulation, a new server put 7.9 MB on a disk of 1.2 MB. | Room is checked whenever an eighth of the free space has gone, during a copy too. |
| A killed `harbinger readings >> file` left half a line, and the next run wrote on from there. | One line of 31,000 was no JSON, which stops `jq` and pandas. | The next run removes the half line. Its page comes again anyway. |
| The doubt of an MQTT message with no time was dated a week ago in the feed. | A real Mosquitto. The bridge's span starts then, and the feed took its start. | It is dated by the span's end. |
| A timed value inside another push's span had a line with no value. A flood's peak could be that one. | Reading, after the row above | The line has its value and time. |
| `--past-gaps`, which the command advises, stopped the PostgreSQL recipe for good. | PostgreSQL 15 refused the gap's line, so the page would have come for ever. | The recipe leaves that line out. |
| `savings` gave a verdict on a week with no readings. | One late row for each sensor moved the replay there. | It refuses if nine tenths of the replayed hours are empty. |

Two of these lie where the feed meets spans of time. Each was right by itself, and they were built at once.

## Is the comparison in savings fair?

Between Harbinger and the pollers it is. They share the searches, the truth and the losses. The sweep's step of 15% favours Harbinger by up to that much.

But the choice of rival was not fair. On the guide's own example, the page said that Harbinger makes 1% of the contacts of an equal poller at light demand. That gain comes from reading at the moment of the search, which needs no forecast.
Six searches an hour of ten docks, among 30, would cost about 2 contacts a dock that way, against Harbinger's 1.77. So the page now has a row for reading when asked.
On coin tosses, which nothing can forecast, it showed Harbinger at 139% of that rival's contacts, where the old page said only "2% of those of a poller".
On eight weeks of 304 recorded docks, at light demand, Harbinger made 1.24 contacts against that rival's 1.52, and both were wrong about 0.25% of the time. So there it saves a fifth, and not 98%.
At heavy demand it made 3.27 against 18.87, and was wrong 0.71% of the time against 0.39%.

## What held

- **The feed under faults.** Three servers and then four had 600 sensors in shards of 100. They met splits, a kill, a wiped disk, a pause, a kill of all, and a drain. Meanwhile sensors were moved, given another kind, removed and added again.
  Plain HTTP with random servers and page sizes, and the JavaScript client, each got all 28,185 acknowledged pushes, with no repeat, gap or falling `seq`. The command was killed every 8 to 14 s, and missed none.
- A forced recovery of three real servers, and a restore into a new cluster, each gave the command one gap, and then the readings that there were.
- Twelve bad requests, with damaged cursors and wrong keys among them, each got a clear refusal.
- **An upgrade of one server from 0.4.0.** The feed and its keys get a 409 that names `upgrade finalize`, and work after it.
- **MQTT.** The first steps of the tutorial, and the guides to MQTT and heartbeats, work as typed. No demo or deploy file runs a bridge. A message with no time gets a warning that names `--date-by-arrival`.
  A value behind an `offline` counts, live and in a backlog. Frames 1, 2, 4, 5 and 8 gave a loss of 3 in 7.
- `savings` names the cause for an empty file, exchanged files, a range of NaN and unknown columns. It read two real lists of sensors, gzipped JSON Lines with named columns, and 2.8 million recorded rows. It asks for the pattern of a date such as 07.01.2027.

## The tests that were changed

| Test | Verdict |
|---|---|
| `OgcTest.gdalReadsEveryPageOfAForecast` | Weaker: it no longer showed that GDAL's later pages keep the time. It now compares a forecast on a later page. |
| `CoverageStatementsTest`, replaced by `BrokerQueueTest` and a case with Mosquitto | Stricter for a broker that queues 1,000 messages. The old time limits also covered a long stall at a broker with a smaller queue, which nothing does now. That is a stated limit. |
| `ConnectionPartsTest`'s held-up message, replaced by `UncertainTimesTest` | Stricter: both orders, repeats and a restart |
| `MqttUndatedTest`, `HeartbeatTest`, `MqttBridgeTest`, `GbfsFeedTest`, `EveryFieldTest`, the burn's `Replicated` | As strict, under the new rules. The bug scripts only gained the option that they now need. |
| The two corrections of P180 | Sound. The first version judged nothing from before the last gap, and compared times as text. |
| P180 and P181 | Too lax: after any disaster, any gap passed, and excused every earlier reading. And with `--races`, which deletes kinds, P181 would have failed wrongly. Now an `expired` gap always fails, and a deleted kind excuses nothing. This was not run on a record. |

## What is left

- A lone server that is started on an old copy of its folder usually gives no gap, since its clock passes the cursor with its first new reading. The reference promised one, and now says so. This comes from reading the code.
- A bridge of 0.5.0 with `--date-by-arrival` loses its messages at servers of 0.4.0, and the sensor keeps its old value. Its log says so. Upgrade the servers first.
- A drain does not wait for the feed's files.
- By the code, a server that has yet to hear of a new kind could give a sensor's later lines before those that it saved under that kind.

## What was not tried

- On real servers: a full disk, short retention, a true power cut and the Java client by itself. The existing tests of those were run.
  The long run ended at its time limit. Its last step, a backup, failed after two minutes at ten times overload, and its message was not kept. A smaller cluster's backup, also just after a kind's deletion, worked.
- GBFS was only read, and no broker was made to overflow beyond the existing test.
- The fixes were tested in simulation and on one server, and the long run was not repeated with them.
- `savings` near its limit of 5,000 sensors. The table in [its entry](savings.md) has no figures for reading when asked.
