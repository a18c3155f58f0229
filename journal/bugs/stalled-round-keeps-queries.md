# A stalled round kept every query that had given up on it

**How it showed.** The suite found it. Once, on a loaded machine, the server of `HeldUpLimitsTest.anAppThatStartsListingsWithoutEndLosesOnlyItsOwnCursors` ended after 106 s of that test, and left no word. Eleven more runs passed. In the one that was sampled, the live heap was 65 to 71 MB of 512 during the listings.

**Cause.** A read with no lease waits on a future that all of a round's readers share. After 200 ms it gives up, and its query is answered and charged no more. But its callback stayed on the future, and with it the read, the query and all its parts, until the round ended.

A round fails after a second or four, but those are ticks of the network's loop or the replica's. While that loop stands still and the loops for queries go on, nothing bounded what was kept. The release, aa481e6, has the same code.

The test stops the clock, and then the gap after a batch of rounds never passes. So a shard that has no lease at that moment may wait for its round without end. Two copies of the test, each with a pause of 8 s in which the leases lapse, showed it:

| After the pause | Before the fix | After it |
|---|---|---|
| The clock is stopped, as in the test | 178 MB live after 17 of 115 bursts, with 100,636 reads kept. Out of heap after about 90 s, with the first failure's `EOFException`. | The test passes |
| The clock runs, the network's loop is held, and the bursts' replies are not judged | 493 MB live with 378,931 reads kept. Out of heap after 67 bursts. | 86 MB live after 384,696 such reads. All bursts are answered. |

The first failure's output is lost. So that it had this cause is inferred, and how its shards came to lack leases is unknown.

**Fix.** The future holds only a listener, which a read empties once it is decided. Every task that does anything runs in the same order as before. `SmallServer` now fails with its process's exit status, its output and the end of its log.

**Test.** `UnconfirmedReadsTest` counts the queries that a stalled round still reaches: 100 of 100 without the fix, and none with it. `HeldUpLimitsTest` has the same heap, load and assertions.

**Checked.** An independent check paused two of three real servers five times, for 0.4 s to over 8 s, while 12 clients searched on the third. All 41,977 answers counted all 2,000 sensors, 4,409 of them as incomplete, and the 4,787 afterwards were complete. The live heap stayed at 21 or 22 MB, but that server's own loops ran, so this does not reach the leak itself.

**The rest of it.** That fix left 80 bytes for each read that gave up, so a stall of many minutes could still fill a small heap. `RoundWaits` now puts one callback on each round, and a read that is decided takes itself off that round's list.
The same test counts the round's callbacks, and fails without this. The cost is two updates of a concurrent map for each wait of a read that has no lease.
