# A shard verified fault codes, and read a paused gateway, after the change was acknowledged

**How it showed.** A tester found it on four real servers. With no fault, a kind's new fault codes were still verified for up to 0.7 s after the 200, in 8 of 8 tries.
With the map's majority on one side of a partition and a shard's on the other, an acknowledged pause of a gateway and new fault codes were both ignored, in complete answers, in 2 of 2 tries each.

**Cause.** Those writes were acknowledged once the map had them. A shard's leader goes by its own server's copy of the map, and logged a changed kind only once a second.

**Fix.** A change to a kind is announced to the servers, and committed in each of its shards, before it is acknowledged.
A pause is acknowledged once every server has it. If one is down or silent, every shard first commits the map's version, as at the start of a restore, and a leader whose map is older reads nothing. Nor does a leader send a probe that it had charged before it heard of the pause.
A repeat does all that again, though it changes nothing in the map.

**What failed first.** The fix passed, but two first forms of its tests were wrong: one counted a read from before the pause, and in one the map's version rose by itself.

**Test.** Six cases of `MapChangeInShardsTest` failed before the fix. `shouldReadNothingWhileItsLeaderLacksTheMapThatTheLogNames` fails without the leader's part.

**Checked.** Not yet.

**Cost.** While a shard has no majority, a change to its kind and any pause of a gateway get a 503 after 30 s, though the map has them. Beside a server that has just fallen silent they take 3 s.
