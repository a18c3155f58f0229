# A shard verified fault codes, and read a paused gateway, after the change was acknowledged

**How it showed.** An independent check found it on four real servers. With no fault, a kind's new fault codes were still verified for up to 0.7 s after the 200, in 8 of 8 tries.
With the map's majority on one side of a partition and a shard's on the other, an acknowledged pause of a gateway and new fault codes were both ignored, in complete answers, in 2 of 2 tries each.

**Cause.** Those writes were acknowledged once the map had them. A shard's leader goes by its own server's copy of the map, and logged a changed kind only once a second.

**Fix.** A write to a gateway or a kind that exists, or to `quality_poll_s`, is acknowledged once every server has it. If one is down or silent, the shards first commit the map's version, all at once, as at the start of a restore.
A leader whose map is older then reads nothing, and a replica whose map is older answers no search. Nor does a leader send a probe that it had charged before it heard of a pause.
A kind is also committed in each of its shards. A repeat does all that again, though it changes nothing in the map. If a shard cannot confirm, the 503 says that the change is saved.

**What failed first.** The first fix covered only a gateway's pause, and a kind's range and codes. An independent check showed in a simulation that it still acknowledged an address and `quality_poll_s` beside a cut-off shard,
and that a follower which heard only its leader predicted by the old `max_age_s`. It also told the shards one after another, and stopped at the first without a leader.
Two first forms of the tests were wrong: one counted a read from before the pause, and in one the map's version rose by itself.

**Test.** Six cases of `MapChangeInShardsTest` failed before the fix. `shouldReadNothingWhileItsLeaderLacksTheMapThatTheLogNames` fails without the leader's part. All four cases of `MapChangeBesideFaultsTest` fail on the first fix. No test shows that the shards are told at once.

**Checked.** We reran the check's script on four real servers. With no fault, no fault code was verified after a 200, in 16 of 16 tries. In the partition the script stops, since it expects a 200 and gets a 503.
A copy that goes on got the 503 after 4 s, and again on a repeat, for the pause and for the codes. It healed the cut, got a 200 and cut again: nothing was then wrongly verified, and nothing behind the paused gateway was read.
That copy ran whole on the finished fix: 8 of 8 with no fault, and 4 of 4 in the partition, with the 503 after 4 to 7 s. Burn seeds 1 to 20 passed. Another check then found that a change to a kind stalled a split.
An independent check reran the script: no fault code verified after its 200 in 8 tries, and in the partition all 4 changes got the 503 that says they are saved. The fix brought two new bugs: a change to a kind stalled a split, and while a server is down each change makes the searches that are waiting for reads incomplete (138 of 226 at a change every 0.6 s, and 0 of 144 before the fix).

**Cost.** While a shard has no majority, a change to its kind, to any gateway or to `quality_poll_s` gets a 503, though the map has it and the other shards go by it. Beside a server that has just fallen silent they take 3 s.
While a server is marked as down, each such write is one more entry in every shard that it concerns, so change many gateways in one request. Adding a gateway or a kind costs nothing more. No cluster with thousands of shards was tried.
