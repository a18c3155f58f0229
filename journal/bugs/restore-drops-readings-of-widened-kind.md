# A restore dropped the readings of a built-in kind whose range had been widened

**How it showed.** An independent check, on real servers and with no fault, restored 40 gauges that read about 1,200 m into a cluster whose `river-gauge` still ended at 900. The restore widened the kind and exited with 0, but in 6 of 9 tries no gauge had its reading. Running it again did not mend that.

**Cause.** The sensors were placed in the second before the shard logged the new range, and it forgot their readings as impossible.

**Fix.** A change to a kind is [committed in its shards](shard-goes-by-old-map.md) before it is acknowledged.

**What failed first.** The first attempt passed.

**Test.** `MapChangeInShardsTest.shouldRestoreAReadingThatOnlyAWidenedKindAllows` fails without the fix. In the check's script, all 40 gauges kept their readings in 12 of 12 restores.

**Checked.** An independent check restored 40 gauges into three real servers four times, with a wider range and other fault codes; two read -99, a fault code of the built-in kind. In three of the restores one server was paused again and again. All 40 kept their values each time. So they did in 6 of 6 restores by the script that showed the bug, which was stopped early for time.

**Cost.** That of the other fix.
