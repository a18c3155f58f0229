# A founder's old copy without the cached metadata won

**Found by** an independent check of replication.

**How it showed.** The founder started on a copy from when it was alone, which lacked `map.cache`. It ignored its seeds and acknowledged a write, and all three servers then answered from its history. `adb4a9b2:lab/bugs/replication/old_founder_without_map_cache.py` shows it.

**Cause.** `LoneStart` called a server alone if its cached metadata listed exactly one server. With no cache it listed none.

**Fix.** The restart gate itself now holds back a replica whose log makes it the only voter. See [naming histories](../naming-histories.md).

**Test.** `FoundersOldDiskTest.shouldGiveNoneFromACopyThatLacksTheCachedMetadata`
