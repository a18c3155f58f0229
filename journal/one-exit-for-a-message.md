# One exit for a broker's message

With `--date-by-arrival` the bridge has two connections. The durable one has the broker's backlog and gives the acknowledgements. The live one has only what was just published, and so dates the messages that have no time.
0.5.0 joined them by one flag for each sensor, which said that the live one had it in hand. Two independent checks each lost a message through that flag.

## Options

| Option | Verdict |
|---|---|
| Delete the live connection, and date by the last ping at which the broker had nothing queued | It would have deleted the most code. But it trusts a broker to send its backlog before it answers a ping, and we know that only of Mosquitto. A broker that loads a session in the background would have old messages dated as new. Not built. |
| Let the live connection only supply dates, and push everything in the durable one's order | One stream is easy to reason about. But messages that the broker drops from the durable queue in an outage, which the live connection saves today, would be lost. Not built. |
| Acknowledge a copy only after the live connection has answered a later ping | Sound, and needs no matching. With the window of 20 messages that MQTT 3.1.1 gets from Mosquitto, it allows 10 to 20 messages a second. Not built. |
| **A copy waits for its twin, and is acknowledged behind that twin's line or a doubt** | Chosen. |

Twins are matched by what they say of the sensor, and not by their bytes, so no hash can collide and a changed device list does no harm.
A line is shared by both connections and is sent once. So in calm each message still gives one line.

A copy waits only once the durable connection has caught up. Before that it is probably from the backlog, and waiting would bring back the limit of 20 a second.

## What the model found

`IntakeTest` runs the bridge between a made-up broker and cluster. Either connection dies, in silence or aloud, the cluster fails, and the bridge is killed at any step. At rest each sensor must show its last message or be unchecked.

Our first design passed 50,000 histories of up to 25 steps, and failed at history 15,911 of up to 70. We had assumed that the live connection is ahead. When it was behind, a copy left a doubt, and older live messages then ended that doubt.
If the bridge died before the true twin came, the older value stayed sure. Remembering the last doubted copy, so as to discard its late twin, was not enough, since several can be late.

So after a doubt, the sensor's live messages are held until the live connection has answered a later ping. By then it has brought everything up to that copy. With this, 300,000 histories of up to 70 and 200 steps gave no wrong label.
In the longer ones, where a fault comes every twelfth step, 17% of the sensors were sure at rest.

## What is left

Where a copy is passed over for a later live message, the bridge notes that assumption in memory, and doubts the sensor if the live connection turns out to be dead.
If the broker has also dropped that later message from the durable queue, and the bridge is killed within those 10 s, the note is lost. That takes three faults at once, and the model does not have the second.
