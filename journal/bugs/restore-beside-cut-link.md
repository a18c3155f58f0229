# A restore failed beside one cut link

**How it showed.** An independent check found it on three real servers, in an attempt to break [restore-waits-for-dead-server](restore-waits-for-dead-server.md). With `dead_after_s=600`, only the link between the map's leader and one other server was cut.
A restore through the map's leader failed after 36 s, in 2 runs of 2, and answers stayed incomplete. None was wrong, and nothing was lost.

**Cause.** The other server goes on leading its shards, since the third hears it. Every command had to reach its group's leader directly, so by reading any write that needed those shards failed in the same way. Reads already went to any replica.

**Fix.** A server notes another that leaves a call unanswered, until that one answers an empty request. A command names those servers and goes to another replica, which passes it on once if its leader is among them.
Commands could always be repeated or late, so one more hop adds nothing that they must allow for.

Passing on only a restore's own commands was the other choice. Its sensors are written as any others are, so that would have mended its first steps alone.

**What failed first.** Nothing.

**Test.** `RestoreTest.shouldBeginOnAServerThatIsCutOffFromOneShardsLeader` and `shouldFinishOnAServerThatIsCutOffFromTheLeaderOfManyShards` fail without the fix.

The check's script passed when run again: the start took 7 s, a restore of 400 sensors 28 s, and no complete answer was short.

**Checked.** An independent check restored 1,200 sensors beside one cut link, through the map's leader of three real servers and through the link's other end of five. Both finished, in 37 s and 112 s, and single sensor writes through the link's ends took up to 9 s. Under 17 rounds of cut links, some with a pause or a kill, 6,524 writes were acknowledged and 1,086 given up by their clients, and every sensor and gateway ended at its last acknowledged value.

**Cost.** A field in `LeaderRequest`. While a server is silent, each that has commands for its groups sends it empty requests, one at a time.
