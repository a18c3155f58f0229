# A kept volume stopped a pod from joining again

**How it showed.** An independent check drained, stopped and removed the last of four servers, and started it on its folder, as Kubernetes does when `servers` is lowered and raised. The cluster stayed at three, and called itself healthy.
The manual also said to retire a server before lowering `servers`, but a server cannot be removed while its pod runs.

**Cause.** A removed folder never joined again, and the chart keeps volumes.

| Option | Verdict |
|---|---|
| `whenScaled: Delete` in the chart | Scaling to 0, by mistake or to stop the cluster, would delete all data. |
| A step in the manual that deletes the volume | Whoever misses it gets a pod that never becomes ready, perhaps months later. |
| Every removed server joins again | A dead machine that boots, or one that was only cut off, would come back unasked. |
| Join again under the same folder id | A recovery from a removed folder is void by that id, and copies of the folder may exist. |
| **A server that was drained and removed, and is then started, joins under a new folder id** | Built. It is then just what the manual's emptied folder was. Any replicas that it still has are set aside first. |

**Cost.** A retired server whose service was left enabled joins again when its machine reboots, as it already did on an emptied folder. One that was removed without a drain still needs an empty folder.

**Test.** `RemovedServerTest`, with power cuts during the return. `NameHolderTest` expected a drained server to stay out, and now expects that of one that was not drained.
