# Queries that failed while servers joined

**How it showed.** In the runs of [scale.md](../scale.md), 94% to 100% of queries were whole in the stages that added servers. Those servers were near
their capacity, and the failures were not traced.

**What we looked for.** A fault behind the cold code, once splits went in pieces.

- In the simulation, where code is never cold: eight servers join three, and the shards are split meanwhile. In eight seeds, all 48,000 queries were whole.
- On real processes on a busy machine: three servers join three that hold 100,000 sensors, take queries as soon as they are ready, and 16 shards split.
  At about 140 a second, all 9,100 searches were whole, and every write was taken. The slowest request took 1.3 s.

**Result.** We found no bug, and changed nothing for it. That leaves a new server's slow first minute as the likely cause, which only a server near its
capacity feels. We did not repeat the large runs.

**Test.** `GrowthTest` keeps two of the seeds. It was not seen to fail on any version.
