# A new group that never got a leader stopped a split for good

**How it showed.** Twice on 2c43b72d: in burn seed 10006755, and in run 25 of [an independent check](../promise-check.md) on three real servers (P50). A split began as one server was away, and another came back on an empty or old disk.
`status` then stayed `degraded`, saying that the split would finish by itself. It did not until a server went down. Answers were whole, and nothing was lost.

**Cause.** A founder that missed the founding got its replica from a peer, and so counted as one that had lost its data. With a second that had, the empty group could never elect a leader.
A group that is not yet created was planned again only if one of its servers was unavailable. The seed fails too without [the fix to founders](unsaved-founder-strands-shard.md).

**Fix.** It is also planned again, under a new id, once it has had a replica and no leader for 30 s (`HalfFoundedGroups`). Until the map calls it created it holds nothing. The same rule covers the first shard of a new kind, and a recovery's replacements.

**What failed first.** Three attempts at a test passed without any fix, since the founding was repeated before a peer had given the replica. A test for a new kind never reached the fault, and was dropped: a kind is placed only on servers that have just answered.

**Test.** `HalfFoundedGroupTest` fails without the fix. The seed passes with it, and is in `lab/failed-seeds.txt`.

**Checked.** An independent check read it, and started copies of run 25's folders three times under writes and listings: left alone, with a kill of all as the new group appeared, and with the map's leader paused. The split ended each time,
the last probably by the older rule. All 248 acknowledged writes were there, and 60 complete listings lacked nothing. It did not try a new kind, or a recovery's replacements.

**Cost.** Such a split takes 30 s longer than the faults. The map's leader looks through its groups once more in each round.
