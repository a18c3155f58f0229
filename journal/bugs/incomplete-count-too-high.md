# An incomplete count had moving sensors twice

**How it showed.** An independent check saw an incomplete count of 100,881 for 100,000 sensors, on real servers, during a load that moved them. In the simulation, with one shard stuck and five sensors
on their way between two others, a count was 405 of 400, and the totals of a long listing 10,255 of 10,250. The surplus lay outside `missing` (P9).

**Cause.** A census asks its shards which of the moving sensors each holds, and counts those once. It skipped that step if any shard was not current.

**Fix.** It asks the shards that are current, whatever the others do.

**Test.** Two cases of `StuckShardTest`, which failed with the figures above. Another check had meanwhile counted up to 2,636 of 1,500 on five real servers, two of them dead. With the fix, that script's 122 counts were exact.

**Checked.** An independent check reran the script on five real servers with two killed: all 125 incomplete counts amid moves were exact. In two more runs, two servers were paused amid loads that moved 12,000 sensors, also into and out of the shards that stuck.
All 18 incomplete listings had each row once, and a total to match. Counts were 327 and 618 too high until the servers came back, and 4,352 once just after the pause; that fits the cost below, but was not traced to sensors.

**Cost.** One more look, for an incomplete answer amid moves. If a shard fails that look, `missing` is the whole area.
A count can still be too high by sensors that a replica which is not current holds at their old places. Those are inside `missing`.
