# A queued push is saved after its key is revoked (open)

**Found by** an independent check of limits, which suspected it. The simulation confirms it.

**How it shows.** The disks of two of a shard's three servers stall. A key's push waits behind another push, and the key is revoked meanwhile. The revocation is acknowledged. When the disks return, the push is saved and becomes the sensor's reading.

**Cause.** `PushWriter.tryAll` [judges the key before each try](revoked-key-late-body.md). The push then waits in `PushQueues`, which sends it later without knowing whose it is. By the code, a replaced token has the same gap.

**Not fixed.** No fix was tried. Judging each push as it leaves the queue would cover this case. An entry that has already been sent would need a fence in the shard.

**Test.** `QueuedPushOfRevokedKeyTest` is expected to fail: the reading is the revoked key's 9, not the earlier 3. The simulation has no HTTP front, so the test supplies the request's check of its key.
