# The MQTT bridge

[Our own subscriber](mqtt-subscriber.md) has since replaced the client library, and the dating by arrival.

## The problem

No LoRaWAN fleet that was tried could connect. Through a home-made cache, a river at 1.3 m stayed rejected for up to 146 s. `POST /v1/readings` existed, but each city
would have had to write the program between its broker and that. Such a program can go wrong in two ways that nobody sees: it can acknowledge a message that is then never
saved, and it can make an old value look fresh.

## Acknowledging

The broker is the only durable queue. We considered a spool on the bridge's disk, which would also cover QoS 0 across restarts. It would need its own format, bound and repair, and a
reading that is hours old is worth little. So the bridge has no state: a persistent session, manual acknowledgements, and one request out at a time, whose successor takes all that came meanwhile.

From reading the source of HiveMQ's client, 1.4.2:

- A message for which no flow is registered is acknowledged at once. A session's backlog arrives straight after the connection, before any subscription's callback exists. So the bridge registers for all messages before it connects.
- An acknowledgement from an earlier connection is dropped, and the broker sends the message again. Pushes are safe to repeat, so that needed no code.

On real processes, 20,000 QoS 1 messages, each for its own sensor, were published through these faults: two kills of the bridge, a 12 s pause of it, a restart of the broker, a kill of one server,
and two outages of all three, one of 40 s. All 20,000 were saved. The last bridge saw 8,321 repeats. It also subscribed again to a broker that had lost its sessions.

## Messages with no time

Dating by arrival is wrong for anything that has waited, and a persistent session exists to make messages wait. The retain flag marks only one way of waiting.

| Option | Why not |
|---|---|
| Refuse them | Many devices publish a bare number |
| An option that switches to a clean session | The default would refuse the simplest message, and a mixed fleet would lose its dated ones |
| Detect the backlog's end by a round trip | The broker holds back what exceeds its window, and does not say how large that is. Under steady traffic there is no quiet moment. |
| MQTT 5 subscription ids, new for each connection | The library keeps them to itself, and 3.1.1 has none |
| **A second, clean QoS 0 subscription** | Chosen. It doubles the traffic, but only for plain JSON with no `--time-path`. |

Only the last was built. A paused bridge still finds old messages in its socket, so those are dated by the start of the pause, with the relay's `Stalls`.

## Formats

Checked against ChirpStack's `integration.proto` and MQTT page, and The Things Stack's pages on data formats and its MQTT server. That server speaks only 3.1.1 and QoS 0, hence its own default version.
Both projects' issues show radio gateways whose clocks are in 1980, or half an hour ahead. So the earliest of the network server's times counts, and `rx_metadata` is not read.

## Speed

On two cores shared with three servers, the broker and the publisher, 20,000 messages took:

| | Cold | Warm |
|---|--:|--:|
| MQTT 5, QoS 1 | 9.8 s | 3.4, 2.8, 2.8 s |
| MQTT 5, QoS 0 | | 2.4, 2.2 s |
| MQTT 3.1.1, QoS 1 | 6.8 s (warm servers) | 3.5 s |

**A wrong guess:** we expected 3.1.1 to crawl, since Mosquitto documents a window of 20 unacknowledged messages and only MQTT 5 can ask for more. With 2.0.11 it was as fast, and we did not find out why.
MQTT 5 stays the default, since with it the window does not depend on the broker's default. The bridge takes about a quarter of the two cores.

## Speed, as first measured

Three servers, Mosquitto 2.0.11, the publisher and the bridge shared two cores. Each run sent one ChirpStack uplink for each of 20,000 sensors.

| | Result |
|---|--:|
| QoS 1, three runs after a first that warmed up | 5,800 to 7,200 messages a second |
| QoS 0, two runs | 8,300 to 9,000 messages a second |
| The bridge's own CPU time, once warm | 55 to 80 µs a message |
| One message, from starting `mosquitto_pub` until the API shows it | 41 ms, the median of 21 |
