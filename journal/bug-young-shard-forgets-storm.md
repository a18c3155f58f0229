# A young shard can forget a storm (open)

**How it showed.** A tester found it, on one real server with no fault. 300 air monitors had imported histories, and had never been read. All rose 7.5-fold, and 100 or more were read, some twice within seconds.
In 3 of 18 kinds, a complete answer still rejected 178 to 200 of the rest, many at under 1%. Such a shard also marks nobody in [a backup](bug-restore-forgets-the-storm.md). Older shards and 0.1.0 were not tried.

**Cause.** There are two, and only the first is confirmed.

1. A shard learns from its first readings whether its sensors move on a straight or a logarithmic scale, and a change clears every district's moves. A storm's second readings make that change, and they show no move themselves.
2. The move is lost without such a change too. Probably the straight scale takes those readings' larger swings for further moves.

**What was tried.** The scale was not let change for an hour after a move that most of a district had made. Of the test's 20 orders of reading, 17 forgot the storm before that, and 8 after; cached forecasts may have hidden more.
It was not kept, since it changes what replicas learn, and its effect on a whole day's quality had not been measured.

Not tried: carrying the moves over to the new scale, and taking the first scale from the uploaded models, which would leave nothing to change.

**Test.** `YoungShardStormTest`, expected to fail.
