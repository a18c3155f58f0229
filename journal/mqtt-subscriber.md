# An MQTT subscriber of our own

## The problem

Independent checks stopped the bridge for good in five ways, and made it lose or misdate messages in several more. Most led into HiveMQ's client, 1.4.2:

- It hangs up at message 20,001, and counts those of earlier connections. Mosquitto 2.0.11 resends more than one window.
- It uses the same number for its QoS 0 queue, and dropped three quarters of a burst of 100,000.
- It keeps each payload until the acknowledgement. 2,500 frames of 200 kB ended a heap of 400 MB.
- Only a whole packet is a sign of life, so a message that takes over 10 s never arrives.
- It hangs up on a flawed property, and the broker then resends that message for ever.
- It hides the answers to pings, and refused resubscriptions.

## Options

Only the last was built. The others were judged from what we know of them, and not measured.

| Option | Verdict |
|---|---|
| A larger window, and a Maximum Packet Size | It moves the limits. MQTT 3.1.1 has neither, and the broker would drop large messages uncounted. |
| Paho, or Netty's MQTT codec | Both are made to decode whole packets. We need to skip one as it arrives, and still acknowledge it. |
| **The subscriber's half of the protocol, on Netty** | Chosen. It sends four kinds of packet and reads no property. Netty does TLS and WebSockets. |

## The design

- Saving starts before the connection, since the backlog comes before the SUBACK.
- At most 512 KiB of a packet is kept, and no payload outlives its parsing. When the queue is full, the socket is not read.
- A ping leaves each second. Whatever follows its answer left the broker after the ping left us, so a message with no time gets that ping's date. This one rule covers a thin link, a paused bridge and a new connection. It replaces the detection of pauses.
- A batch has what the link carried in two seconds, from 100 to 5,000 readings.

## What it costs

- About 350 more lines of our own, and one dependency fewer.
- A message with no time is dated up to a second and a round trip too early.
- A ping cannot see a delay before the broker, or inside a broker that answers pings ahead of its queue.
- Over WebSockets, Netty holds each frame whole.
- Throughput was not measured again.

## Further trials, with Mosquitto

With MQTT 3.1.1 and `max_inflight_messages 0`, 5,000 sensors all reached their last value from a backlog of 140,000 messages.
Over WebSockets, both clients took 5 s for 200 kB. Behind a message of 900 kB, the library hung up every 11 s, and ours went on after 21 s.
