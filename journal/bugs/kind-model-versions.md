# Two uploads of a kind's model left its shards with different ones

**Showed.** Read from the code, and then reproduced: after two uploads of a kind's model at once, its shards held different ones.

**Cause.** An upload's version was that of the map as read back after its edit. Both could read back the same one, and each shard kept whichever came first.

**Fix.** The version is one above that of the map on which the edit was conditional. The next upload must have seen that edit, so its version is higher.

A twin: an upload that was held up could reach the next kind of that name. It now stops once the kind's first shard has left the map.

**Tests.** `KindModelVersionsTest`. Each of its two fails with its part of the fix taken out.

On another schedule the first test found a fault in `Precedence`: four slow replies running made one of two simultaneous uploads look earlier, and it was refused.
A writer now asks up to 16 times, and only while a quicker reply could change the verdict. The test is unchanged, and also passed with eleven other seeds.

**Checked.** An independent check made three overlapping uploads amid splits, on a network that reorders, 120 times. Every replica of every shard had the same model each time.

**Cost.** None. Shards that differ already agree after the next upload.
