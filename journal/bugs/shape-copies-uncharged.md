# A shape was copied for each shard, and nobody was charged

**Found by** an independent check of 0.3.0. Once, 200 clients with a polygon of 10,000 points over 65 shards held 300 MB of a heap of 512 MB. P149 allows requests a quarter. [Two later runs](../leads-limits.md) ended no server.

**Cause.** The message that asks another server for a shard's part carries the whole shape, up to 160 kB. Replies were charged to the app, but these messages were not, at either end. Only the network's own limit of 128 MB bounded them at the sender.

**Fix.** `MessageCharges` charges a search's messages of 2 kB or more to its app until their replies, at the sender and at the receiver. The receiver does so before the message waits for a loop. With no room, the search gets a 429.
The sender counts a search's copies only up to a quarter of its share. Otherwise one legal shape over hundreds of shards would be refused by an idle server.

**Test.** `ShapeCopiesTest`. Its first case fails without the fix. On four real servers of 512 MB with 52 groups, 200 clients then sent that polygon 1,000 times. All got whole answers, and the memory came back. That run reached no refusal.

**Other traffic between servers.** We read the other services that apps can drive. Pins have a bounded store for each app. Their renewals and the news of demand go once a period. The reads that a search waits for are charged at its own server.
We did not flood any of these. The operator's and the replicas' own calls were not read again.

**Cost.** An app with many large shapes under way gets its 429s sooner. A server of 256 MB serves about 200 parts of the largest shape at once, so one such search over more of its shards can be refused.
