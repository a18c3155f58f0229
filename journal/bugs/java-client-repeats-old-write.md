# The Java client repeated an old write, and undid a later one

**How it showed.** An independent check, on real servers, paused one of three. Writes that had gone to it hung. The app cancelled them, timed them out or only stopped waiting, and wrote to the same sensors again, with success. When the server woke, 12 of 12 of those later writes were undone. With a plain HTTP client none was.

**Cause.** The server rightly gave the old write a 503, and the client sent it to the next server, where it was new. Nothing passed the end of the app's future on to the call.

**Fix.** Ending a future that `Operator` returned hangs up and ends the call. And a client sends no write, neither again nor after a health check, once it has sent another to the same thing that was begun over 40 ms later; the old one fails with `UNAVAILABLE`. That covers the rows of `putSensors`, `putModels` and `putGateways`, but not those of a bulk path that is reached through `call`.

Never repeating after a 503 would be simpler, but one stall of a server would then fail an import or a restore.
A call that its app still waits for is repeated past another client's write. The two calls overlap, so either may come last.

**What failed first.** The first fix checked only repeats. An independent check showed on real servers that a write which had waited for a paused server's health check then went to another as its first try, and undid 7 later writes.
The second held a write back once a later one was begun. With no fault and a round trip of 100 ms, the check then saw the first of two writes fail, 6 times of 6.

**Test.** 15 cases of `GivenUpWriteTest` fail without the first fix, two more without the second, and one without the third. In the check's script on real servers, changed so that the client had just heard from every server, 15 writes hung and none undid a later one. With the third, the check's two later scripts show no write undone, and none failed without a fault.

**Checked.** An independent check paused one of three real servers under an idle client, and the first fix let 7 later writes be undone in three runs. The second fix failed the first of two overlapping writes 6 times of 6 with no fault, at a round trip of 100 ms. With the third, none of 6 failed so, and in five runs with a pause none of 21 writes that were held up undid a later one.

**Cost.** An app that overlaps its writes to one thing can get `UNAVAILABLE` for the earlier during a failover, or if the later leaves while the earlier waits for its health check. A write that is timed out no longer goes on in the background. The client keeps the id of each row that is under way; speed was not measured.
