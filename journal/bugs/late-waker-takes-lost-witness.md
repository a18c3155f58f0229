# A server that lost track of time vouched for it again after 5 s

**How it showed.** An independent check found it on five real servers, in an attempt to break [the fix for wrong ages](ages-after-wrong-clocks.md). All were stopped, and went on with wall clocks 10 s earlier, two of them 8 s before the rest.
Four of six shards kept their dates. After a real suspend, their ages would be too young by all of it. The guarantees assume that the wall clock shows a suspend, so no numbered promise is broken.

**Cause.** A server said that it may be behind only for 5 s, though it learns nothing in that time. Reading the code showed a twin: only a server that led a shard within those 5 s dropped its dates.

**Fix.** Servers count the times that one of them has lost track, and pass the highest count on. One with a higher count than the asker's has heard of a loss since the asker last heard anything, and is no witness for it.
A count needs no clock, which a time of the loss would.

A server also remembers when it last lost track. Whenever it takes over a shard whose dates all come from before that, or from the 5 s after, it drops them.

**What is left.** Both are kept in memory. A server that restarts goes by its wall clock, as [any does that starts behind](ages-after-wrong-clocks.md).

**Test.** `SuspendWithWrongClockTest`. `shouldNotTakeOneForAWitnessLaterEither` and `shouldGiveNoAgeThatLacksAHiddenSuspendThoughOthersWokeFirst` fail without the fix, and `shouldGiveNoSuchAgeUnderALeaderThatIsElectedLongAfterWaking`
without its second part alone. Two more cases show that a later step and a later leader cost no dates.

The check's script, run again on five real servers, left all six shards undated in 2 rounds of 2.

**Checked.** An independent check ran the same script on five real servers. All six shards were undated in both rounds with wakers 8 s late, and in the round with none. No other order of waking was tried.

**Cost.** A field in the servers' question about the time, and one scan of a shard's dates by each new leader. After such a loss, a shard that holds only older dates, as from a backup, loses them at its next change of leader.
