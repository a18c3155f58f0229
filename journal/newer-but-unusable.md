# When a source says something that we cannot use

## The problem

The bridge and the feed's follower logged what they could not use, and left the old value standing. Independent checks showed a station matching with 8 bikes after its feed said 0 with no time, and after it had left the feed.
They also showed the opposite fault: a LoRaWAN frame of MAC commands made a gauge at 2.4 m read 0, and a site's broker made a dead sensor's retained value new at each reconnection.

## The rule

Each input is one of three things: a reading, something about the value that cannot be used, or nothing about the value. The second leaves the sensor unchecked, and the third changes nothing.
The options were to keep ignoring it, which answers wrongly for `max_age_s`, or to push "out of service", which would reject a station that may be full.

## Feeds

A feed uses the line that reopens with no value, which 0.4.0 already takes. The next copy that states the old count again has a later `as_of`, so one incomplete copy costs one `ttl` of doubt.

- It covers a station that is absent, is listed twice, or has no usable count, time or flag, and a count whose `last_reported` has gone back. That last was ignored, as coming from a backend that lags, but a station whose clock was reset looks the same.
- An answer that is no usable file puts every station in doubt. A failure to reach the publisher does not, since nothing was said.
- Without `last_updated`, a copy is dated by its newest report, and so seems older when that station leaves. The doubt is therefore dated just after the line that it takes back, if that is later.
- A restarted follower has forgotten its stations. With the operator's token it lists the cluster's sensors once, 50,000 in each round. With only a key it cannot, and that case stays open.

The JDK's `HttpClient` refuses a host with an underscore, so the feed is fetched with `HttpURLConnection`. Netty would have lost the JVM's proxy settings. Neither was timed.

## LoRaWAN frames

ChirpStack's source runs the codec on every uplink, whatever its port and length. The Things Stack did so for port 0 until its pull request 4671, and leaves out empty members, so a missing `frm_payload` means no bytes.
The frame therefore decides, and never what was decoded. Ports 200 to 203 are only the defaults of LoRaWAN's own packages, so the skip is logged, and `--lorawan-port` overrules it.
A device's own status frame, on a port of its choice and under a codec that ignores ports, cannot be known without that option.

A payload that lacks the value's member is nothing about the value. Many devices send their quantities in separate frames, and doubting would blind them half of the time.

## Retained messages

A broker that forwards to ours publishes its retained messages again at each connection. With Retain As Published we can see the flag, but a device's own new message has it too.

| Option | Verdict |
|---|---|
| Take a retained message only if it differs from the topic's last | Not built. It keeps devices that retain working, but dates as new a value that changed during the outage, and the first that the bridge sees. |
| **Refuse it, unless the operator gives `--trust-retained`** | Chosen. The manual already said that such a message is refused. |

MQTT 3.1.1 has no such option. Mosquitto passes the flag on to a client that sets the top bit of its protocol level, as its own bridges do, and the live connection does that. A broker that refuses the bit gets a message with the remedies. One that ignores it cannot be told apart.
A site's queue of messages that are not retained has no mark at all, and stays a limit.

A message with no time that was published while the bridge was down comes from the durable session, where it cannot be dated. It is newer than the last value, so it gives a doubt dated just before the live connection began.
The durable side cannot tell whether the live side also gets a message, so it does that once for each sensor and connection, and the live reading overrules it.

## One client id for two connections

With `use_username_as_clientid`, the bridge's two connections ended each other, and the live one's clean start wiped the backlog.

| Option | Verdict |
|---|---|
| Notice that the connections keep ending | Not built. The first clean start has already wiped the backlog. |
| One connection, with subscription identifiers to mark the backlog | Not built. MQTT 3.1.1 lacks them, and a message can wait behind flow control while pings overtake it. |
| Carry on with only the durable connection | Not built. A fleet of bare numbers would get no readings from a bridge that says `ready`. |
| **Ask first, without a clean start, whether the live id has a session** | Chosen. If it has, and so does an id that was never used, the broker replaces ids. The bridge then refuses to start, and names `--time-path`. |

## What it costs

- Devices that publish retained values with no time need `--trust-retained`, and at QoS 0 are unchecked from each connection of the bridge until their next message ([at first, at any QoS](checking-the-connectors-and-files.md)).
- An `online` on a sensor's own topic, or a frame that its codec does not decode, leaves it unchecked until its next value.
- After each connection, a sensor's first message with no time may make it unchecked for a moment, if the doubt is saved before the reading.
- The live subscription opens one more connection each time.
- A feed whose backends lag in turn makes its busy stations unchecked in turn.
- `true` and `false` in a message are now refused for a kind with more than two states, as they are in a device's reply.
