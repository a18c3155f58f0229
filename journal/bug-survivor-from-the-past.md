# Lost servers return, and there is nobody to wait for (two cases open)

**How it showed.** Found by reading the code, while [the wait](waiting-after-a-power-cut.md) was designed, and shown in the simulation. Servers that a recovery wrote off start on their folders while all that went on are silent.
They serve as the old cluster, and what they acknowledge is set aside later, if:

| Case | State | Test |
|---|---|---|
| 1. The survivor starts on a copy of its data folder from before the recovery | Fixed | `WipedSurvivorTest.shouldAcknowledgeNothingBesideASurvivorOnACopyFromBeforeTheRecovery` |
| 1a. The same, and its credentials folder is read-only | Fixed | `WipedSurvivorTest.shouldNotGoOnFromASurvivorUntilItCanNoteThatOutsideItsDataFolder` |
| 2. Its credentials folder is from before too, as in a snapshot of its machine | Open | `WipedSurvivorTest.shouldAcknowledgeNothingBesideASurvivorWhoseWholeMachineIsFromBeforeTheRecovery`, expected to fail |
| 3. The recovery went on from the folder of a server that they had removed | Open | `ReturningLostServerTest.shouldWaitForASurvivorThatHadBeenRemoved`, expected to fail |

**Cause.** Every data folder and every message is as after a power cut.

**Fix, for the first.** Each server notes the epoch of its last recovery beside its credentials, in `recovered-NAME`, and tells it when asked. A map that has been away waits while any server's mark is later than every copy of the map.
The mark is written after the server's own copy of the map, so no power cut leaves it ahead. If the operator gives the word all the same, the mark comes down once the map has gone on.

The first case's test fails without the fix. Two more show that the word counts for good, and that such a copy stops no cluster whose other servers know of the recovery.

On three real servers, in one run, the map waited beside such a copy and refused a write, and went on at the word.

**Checked.** A tester started three real servers on folders from before a recovery, once each with a shared credentials folder, a read-only one and a copied one, and all 365 writes were refused; with no mark, writes were taken.
After the operator's word the mark came down, and neither that cluster nor a new one on the marked credentials waited after a stop of 37 s. A recovery with a read-only folder finished and logged the warning, and the mark was there 6 s after the folder became writable.

**Cost.** A file beside the credentials after a recovery, and a field in the servers' reply about the map. A server that cannot write it logs a warning.

## A read-only credentials folder

This was counted under case 2, as having no fix. A second reading of the code showed that it has one: the recovery can know of it beforehand. It also mattered most, since the systemd unit of 0.1.0 makes that folder read-only.

**Fix.** Before the map is forced, each server with a copy of it writes and deletes a trial file there. If one cannot, `servers recover` refuses, names it and changes nothing. Its test fails without the fix, by losing an acknowledged write.

**Checked.** With the survivor's credentials mounted read-only on real servers, a tester's `servers recover`, sent through another server, refused and named the survivor. Once the folder was writable it finished, and the mark was there when it returned. This was run once.

**Cost.** In a disaster, such an operator must first make the folder writable, or start the server on a writable copy. A folder that stops taking writes between the trial and the mark, a minute or so, still only logs the warning and is tried every 5 s.

## Why the other two have no fix

Each is a pair of histories in which the servers that start have the same files, and hear the same messages. So they must do the same in both.

| Case | One history | The other | Serving in both | Waiting in both |
|---|---|---|---|---|
| 2 | All three lose power, and start. | All three lose power. One is copied, recovers, takes on new servers, and is put back. The new ones are off, and the three start. | Loses writes in the second | No cluster ever goes on by itself after a power cut. |
| 3 | A server dies and is removed. The rest lose power, and start. | The same, but meanwhile the dead one's folder is recovered from, and it is off again. | Loses writes in the second | No cluster that has ever lost a server of the map goes on by itself. |

Waiting in both would be safe, but it breaks another promise: that a cluster whose servers all lose power and return goes on by itself, as the manual of 0.1.0 says and `PowerCutTest` requires.
For case 3 it would do so in every cluster that has ever replaced a server of the map. And a word that is asked for after every power cut would be put in a boot script, which brings the loss back.

Nothing else gives evidence that can be relied on:

| Where | Why not |
|---|---|
| Gateways | They keep nothing on disk, and a power cut takes them too. One that the recovered cluster never reached knows nothing either. So a silent or ignorant gateway must count as no evidence, and both pairs stand. Asking would help only where one has stayed up, and would let any one gateway stop a cluster. Not built. |
| Clients | They need not call, and a write does not wait for one that has seen the newer cluster. |
| Clocks | The first history can be as long as the second. |
| `servers recover`, in case 3 | The survivor was dead when it was removed. Its folder is the same as if the others had been destroyed a second after it stopped, when it holds the last copy and must be recovered from. |
| `servers remove` | It cannot reach a dead server. One that was drained has no replica of the map, and cannot be recovered from. |
| A wait that the operator can end for good | What ends it is the word that the removed server's folder will never be used again. That is what `servers remove` means already, and case 3 is that word being broken. |
| Lost servers refuse to be written off by a folder that they had removed | Nothing is set aside, but two clusters then serve for good, and each spends every budget. That would also happen when they start while the other runs, which is harmless today. |

What they acknowledged is kept in the `written-off-*` files, and can be [read from there](../docs/operations.md#a-lost-server-that-returns).

**To avoid it,** empty a server's folder when it is removed, and start lost servers empty or while the cluster serves.
