# A queued push is saved after its key is revoked

**Found by** an independent check of limits, which suspected it. The simulation confirms it.

**How it shows.** The disks of two of a shard's three servers stall. A key's push waits behind another push, and the key is revoked meanwhile. The revocation is acknowledged. When the disks return, the push is saved and becomes the sensor's reading.

**Cause.** `PushWriter.tryAll` [judges the key before each try](revoked-key-late-body.md). The push then waits in `PushQueues`, which sends it later without knowing whose it is. By the code, a replaced token has the same gap.

**Fix.** A push is now judged at each place after which it can wait.

1. `PushQueues` judges its request as it leaves the queue.
2. The entry names each push's secret by its hash. The shard's leader drops those that have ended as it logs the entry (`Senders`). That covers a pause of the sender, and its retries at a new leader.
3. A token's replacement is acknowledged only once every shard has applied an empty entry, and so all that it had logged before.

A dropped push becomes one for no sensor, which every release applies alike. So nothing new is stored, and no cluster version is needed.
A fence of a metadata version alone would refuse valid keys' pushes from any server that is cut off from the metadata. So [the fence](replaced-token-saves-models.md) refuses only if the leader is behind too.

**A push that is already logged** cannot be taken back, since another replica may have applied it. So revoking a push key, or giving it a new secret, waits for the shards as the token's replacement does, and nothing is saved after its 200. A repeat waits again. An app's key waits for nothing.
The repeat of a request that turned a push key into an app's key finds no sign that the key could push. So it waits because it says `"push": ""`.

**Tests.** `QueuedPushOfRevokedKeyTest` for the first step, and `PushOnItsWayTest` for the others. The latter also saves a held push when another key of its gateway is revoked.

**Cost.** The leader parses each entry of pushes once more. While any shard has no majority, `replace-token` ends with an error, although the new token works. So does ending a push key's secret, or putting that key again unchanged.
