# What a source cannot know

Two independent checks, of [the connectors](checking-the-connectors-and-files.md) and [the new devices](checking-the-new-devices.md), left eight wrong answers open.
In most of them a source said more than it knew: that it heard everything, or when a message was sent. Each cure makes it say only what it can show.

## Silence

### A source that is connected but deaf

The cluster noticed only after about three lost heartbeats in a row, which for a few sensors is never.

| Option | Verdict |
|---|---|
| The bridge sends itself messages through the broker | It tests the broker, which pings already do, and not the network behind it. |
| Any 30 s without a message breaks the coverage | Exact, but 200 bays with hourly heartbeats have such a gap after one message in five at night, so their silence would never count. |
| **Silence is evidence only up to the source's last message** | Chosen. From there the forecast fades as after a reading, and after `max_age_s` silence counts for nothing. |

A lone sensor gains nothing, which is right: nobody can tell its silence from a dead network. A busy source loses little. `day-changes` still passes every gate, with 0.25 contacts a sensor-hour against 0.21 before, though other changes lie between those two runs.
The old share of unheard time grew in a straight line, which understates a change in the last half hour of a six-hour silence. So a gap over 30 s gets a forecast of its own.

The count of failed heartbeats stays, for what the new rule cannot do: once messages come again, it is all that remembers the gap.
**An outage that ends before three heartbeats fall due, or that hits only a part of the network, has no cure.** It leaves the same trace as lost messages, and is priced as loss.

### A short overflow of the broker

The old rule went by time: a stall of 10 s, or 30 s behind. But a queue fills by messages, and a burst fills it in no time.
A broker drops only when its queue is full, and must then send all of it before it has nothing left for us. So the bridge now counts the messages between two moments at which the broker had nothing left.
At 1,000, which is Mosquitto's default, the coverage begins anew, and it advances only at such moments. Both limits of time are deleted, so a small fleet now keeps its certainty through an outage that dropped nothing.

We had rejected counting, since the broker's window is unknown. But the window is at least the most messages that were ever unacknowledged, and a ping that is answered with fewer open shows that nothing waited.
`MqttBacklogTest` overflows a real Mosquitto in both versions of MQTT, and `BrokerQueueTest` tries five made-up brokers.

It rests on two things that the bridge cannot check: a queue of at least 1,000, and a broker that refills its window before it answers a later ping. Only Mosquitto was tried.
A fleet that sends 1,000 messages within a second breaks its coverage even if nothing was dropped.

### Two programs for one gateway

| Option | Verdict |
|---|---|
| Take the weakest of a gateway's statements | A program that is dead, or that never states any, is forgotten, and it is the one that matters. |
| Go by the key | Two programs can share a key, or the token. |
| **Each push and each coverage names its program, and a sensor's row keeps the name of its last push** | Chosen. It costs four bytes for a sensor with a heartbeat. |

The name is a header, so old servers ignore it. Our client draws one at random. A name made from the broker's URL and the client id would have been the same for two bridges that each run beside their own broker.

### Frame counters and feeds

The bridge adds up the gaps in its devices' frame counters, and states that share with its coverage. It can only raise the loss, since counters do not show a device that has died or that sends no changes.
A gap is not used for its own sensor. The frame that shows it usually brings the present value too. One that does not, such as a battery report, leaves that sensor's silence counting at the fleet's loss.

A feed states every station in every copy, so its coverage has no breaks. It is a `ttl` or two behind when all is well, which it states as `lag_s`.
A station's silence starts to count only after a report that reached the cluster within a minute, so a slower feed gains nothing.

## Messages with no time

### The queue of another broker

A forwarded message is the same bytes as a new one. Nothing can be measured, so the choice is between a wrong age by default and a refusal by default.
The bridge now refuses, names the cause, and leaves the sensor unchecked. `--date-by-arrival` is the operator's word that nothing holds messages on the way.

That word was already needed for retained messages, as `--trust-retained`. One option now covers both, and the connection that asked for retain flags is deleted, with its extension for MQTT 3.1.1 and its refusal.
It breaks a bridge of 0.4.0 that takes bare numbers, until the option is added.

### Both ends of a time

Two faults had one cause: a line had one time, where the bridge knew only a span. A line can now have `taken_until`.

- A message that is dated by its arrival spans from the last ping to its arrival. An exact push inside that span leaves the sensor unchecked if it differs, whichever comes first, from whatever source, and through restarts. The bridge's own memory of such spans is deleted.
- A message with no time in a backlog spans from the sensor's value before it, or a week ago, to just before the live connection began. So it leaves a later reading alone, which is where the earlier idea of a doubt with no place had failed.
- Lines with spans keep their order among themselves. The bridge gives the values behind such a doubt a span of no length, which says that they follow it. If it crashes in between, they are disputed, and the sensor is unchecked.

We nearly kept a bug here. The bridge sent one doubt for each sensor and connection, which was enough while that doubt swallowed all behind it. Now `offline`, a value and `offline` again needs two.

It costs this: a timed value that was held up, and is published after an `offline` in a backlog, ends the doubt, with its true age.

## A station that left unseen

Only the cluster knows which stations a restarted follower once had. A key may now list the ids of its own gateway's sensors, and the token takes the same path.
Keeping the list in a file would have given the gateway state, and a file can be lost.

## GDAL and `forecast_for`

GDAL sends a filter on any time column as `datetime`, and compares a time that is declared as text in its own spelling. So a layer can have only one time column that filters rightly.
`forecast_for` is the same in every row, so it moved from a feature's properties to the feature itself. Programs still get it, and GDAL refuses a filter on it by name.
A number of seconds would have kept a column, but nobody can read that in a GIS.
