# A server that lost track of time vouches for it again after 5 s (open)

**How it showed.** A tester found it on five real servers, in an attempt to break [the fix for wrong ages](bug-ages-after-wrong-clocks.md). All were stopped, and went on with wall clocks 10 s earlier, two of them 8 s before the rest.
Four of six shards kept their dates. After a real suspend, their ages would be too young by all of it. The guarantees assume that the wall clock shows a suspend, so no numbered promise is broken.

**Cause** (read from the code). A server says that it may be behind only for 5 s, though it learns nothing in that time.

**What was tried.** Nothing yet. It could say when it last lost track, and be no witness for a server that has not judged since.

**Test.** `SuspendWithWrongClockTest.shouldNotTakeOneForAWitnessLaterEither`, expected to fail.
