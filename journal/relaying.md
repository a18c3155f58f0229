# Relaying a query to its data

Behind a plain load balancer, 36 servers gave 42% of the Java client's rate. A server that held none of a query's shards fetched a part from each, again in every round
of a wait, and every server gathered each city-wide count for itself. Now it hands the whole query to a holder of its middle (`QueryRelay`).

## Rows or bytes

The plan was to relay the holder's encoded bytes, check their earliest expiry before writing, and ask again if that had passed. We relay rows, and the server with the
socket encodes them. The hop was timed both ways, in a harness of two hosts in one process with the real `Rpc`, TLS and codecs: one answer of 400 rows, 2,500 a second, so
every thread slept between queries. The machine had twice as much work as cores. The bytes were not built into the servers.

| CPU for each query, in five rounds | On the hop | JSON | With gzip |
|---|--:|--:|--:|
| No hop | | 68 to 77 µs | 154 to 188 |
| Rows | 18 kB | 289 to 373 | 373 to 444 |
| Bytes | 56 kB, or 13 with gzip | 363 to 440 | 375 to 436 |

Rows were cheaper for JSON in every round, and level with gzip. A third of the hop is waking threads, which a busy server does not pay. But the rest decided it:

- Bytes cannot be demoted. A slow reader of a long page reaches its tail seconds later, when the head has gone and nothing can be asked again, so its connection would be cut.
- For 5 s after a step of the wall clock a server takes every verification for expired. It would have asked again for ever, or needed a way to ask for none.
- Encoding and compressing are a third to a half of a query. With rows they are done where the load balancer spread them, and not on a hot place's three holders.
- It sits under `IndexNode.search`, so formats, gzip, keys and the last look at the clock are the code that they were, and the simulation runs it unchanged.

A row's life travels counted from the query's arrival at the holder, and the asker counts it from its own send. Counting from the reply, as parts do, would have
charged each row with the whole wait for sensors. Such a life can exceed 5 s, which is more than a suspend is assumed to end, so the asker also looks for a suspend of its own.

## What went wrong

- **A repeat asked for what was left of the wait, and that could be 0.** But `wait_ms=0` is another query: with `confidence=1` it rejects on forecasts. The outside check found 199 such rows among
  6,050. Both clients had done the same since the first release. What is left now never falls below 1 ms.
- A second opinion cost a second replica's patience, and made queries during an election take 21 ms where 20 are allowed. A holder that is stalled too now declines at once.
- Admitting a relayed query twice, at equal odds, wastes most hops in an overload: by arithmetic, 23% of capacity is left at ten times the load. Begun work now gets a line twice as long.

## Counts and cursors

Every query with no area has the same home, the kind's first shard. So three servers gather a city-wide count, each at most every 400 ms, whatever the cluster's size. One would do, but
then every count in a cluster of three would depend on another server. The first page of a city-wide listing still asks every shard, since it must show what was registered before it.

A cursor pinned each shard's change, at about 20 bytes a shard.

| Option | Why not, or why |
|---|---|
| One moment in place of the pins | Shards share no clock, and a move would need one stamp in two logs. A change to storage. |
| Commit the pins to a Raft group | A write for each listing, by anyone without a key |
| Keep them in three servers' memory, named by their hash | Chosen for more than eight. Listings with no registration between them share a copy, and each page sends it again, so it survives a rolling restart. If all three restart between two pages, the cursor gets a 410. [A second keeper must confirm them](bugs/listing-from-cut-off-server.md). |
