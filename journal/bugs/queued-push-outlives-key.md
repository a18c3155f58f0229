# A queued push is saved after its key is revoked

**Found by** an independent check of limits, which suspected it. The simulation confirms it.

**How it shows.** The disks of two of a shard's three servers stall. A key's push waits behind another push, and the key is revoked meanwhile. The revocation is acknowledged. When the disks return, the push is saved and becomes the sensor's reading.

**Cause.** `PushWriter.tryAll` [judges the key before each try](revoked-key-late-body.md). The push then waits in `PushQueues`, which sends it later without knowing whose it is. By the code, a replaced token has the same gap.

**Fix.** A push is now judged at each place after which it can wait.

1. `PushQueues` judges its request as it leaves the queue.
2. The entry names each push's secret by its hash. The shard's leader drops those that have ended as it logs the entry (`PushSenders`). That covers a pause of the sender, and its retries at a new leader.
3. A token's replacement is acknowledged only once every shard has applied an empty entry, and so all that it had logged before.

A dropped push becomes one for no sensor, which every release applies alike. So nothing new is stored, and no cluster version is needed.
A fence of a metadata version in each shard would have been simpler. But it would refuse valid keys' pushes from any server that is cut off from the metadata.

**What remains, and why.** A push that was logged before its key's revocation can commit after it. No replica can take it back, since another may already have applied it.
The revocation could wait for the shard, as the token's replacement does, but that would only delay the reply and save the push all the same.

**Tests.** `QueuedPushOfRevokedKeyTest` for the first step, and `PushOnItsWayTest` for the others. The latter also saves a held push when another key of its gateway is revoked.

**Cost.** The leader parses each entry of pushes once more. While any shard has no majority, `replace-token` ends with an error, although the new token works.
