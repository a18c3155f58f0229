# Lost servers return, and there is nobody to wait for

The first sections tell how the lost servers were made to wait. [The last](#a-new-token) closes the cases in which they cannot be.

**How it showed.** Found by reading the code, while [the wait](../waiting-after-a-power-cut.md) was designed, and shown in the simulation. Servers that a recovery wrote off start on their folders while all that went on are silent.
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

**Checked.** An independent check started three real servers on folders from before a recovery, once each with a shared credentials folder, a read-only one and a copied one, and all 365 writes were refused; with no mark, writes were taken.
After the operator's word the mark came down, and neither that cluster nor a new one on the marked credentials waited after a stop of 37 s. A recovery with a read-only folder finished and logged the warning, and the mark was there 6 s after the folder became writable.

**Cost.** A file beside the credentials after a recovery, and a field in the servers' reply about the map. A server that cannot write it logs a warning.

## A read-only credentials folder

This was counted under case 2, as having no fix. A second reading of the code showed that it has one: the recovery can know of it beforehand. It also mattered most, since the systemd unit of 0.1.0 makes that folder read-only.

**Fix.** Before the map is forced, each server with a copy of it writes and deletes a trial file there. If one cannot, `servers recover` refuses, names it and changes nothing. Its test fails without the fix, by losing an acknowledged write.

**Checked.** With the survivor's credentials mounted read-only on real servers, an independent check's `servers recover`, sent through another server, refused and named the survivor. Once the folder was writable it finished, and the mark was there when it returned. This was run once.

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

What they acknowledged is kept in the `written-off-*` files, and can be [read from there](../../docs/operating/runbooks/no-leader.md).

**To avoid it,** empty a server's folder when it is removed, and start lost servers empty or while the cluster serves.

## A new token

The table above dismissed clients, since they need not call. But the writes that get lost are made by a client, and that client can carry the evidence: the operator's token.
If every forced recovery of the map replaces it, the old cluster may still serve, but it refuses everyone who has the new one. The two histories of each pair now differ in the one message that matters.

| Question | Options | Chosen, and why |
|---|---|---|
| Who makes the token? | The server, in its reply; or the command | The command, which saves it first. A lost reply would otherwise lock the operator out in a disaster. |
| When is it saved? | Before every run; or when the server asks | When the server refuses with a 409 that names `new_token`. That costs one more look at the cluster, about 5 s. A run after a power cut, which forces nothing, leaves no file. |
| Does a second run use the same file? | Use it again; or make another | Another, with a number. A file from an earlier recovery holds a token that the servers lost this time know, or one that was since replaced because it leaked. |
| How does a second run get in? | The command tries both tokens; or the map takes the old one | The map takes it, for `recover` and `status` only, until the recovery ends or the token is replaced by hand. That also serves a plain HTTP client's repeat. |
| Where is the token set? | In the entry that forces the map; or in a step after it | A step after it. The first design had it in the entry. But the request is let in by the server's cached map, and the survivor's log may end in a replacement that no cache has seen. The replaced token would then have chosen the next one. So the entry only marks a token as due, the next step judges the caller by the revived map, and no run can end while one is due. |

A wrong guess: that a second run would usually keep the first run's token. A lone survivor that restarts must be forced again, and so needs a third. A test showed it, and the command now makes one when asked.

**Deleted.** The trial write beside the credentials, its service, and the refusal to recover beside a read-only folder. `recovered-NAME` stays where it can be written, since it also keeps the old cluster from answering searches.

**Tests.** The two expected failures now write with the new token, and pass; so does case 1a. `RecoveryTokenTest` has the interruptions, `GatekeeperTest` what each token may do, and `RecoverCommandTest` the files.
On three real servers, a recovery was killed together with its survivor just after the token was replaced, and was run again with the old token. The survivor was then put back from before it, and all three old servers gave the new token a 401.

**What can still lose a write.** All of these must hold: the writer still uses a token from before the recovery; the lost servers start on their folders while every server that went on is silent; and it is case 1a, 2 or 3.
Such a writer got only 401s from the recovered cluster, so it has been failing since the recovery. Case 1a is new in this list, since a recovery beside read-only credentials used to be refused.
In the same cases the old cluster answers searches from its old data, and spends budgets beside the other.

## An independent check

On three real servers, two were killed and the recovery was interrupted at several steps.

**A second run did not name the token that was in force.** The command was killed during its silent wait of 35 s, as an impatient operator would, and run again with the old token. The server had carried on with the first request, so `recovered.token` won.
The second run exited with 0, and said only that `recovered.token.2` was not in force. The old token was dead, and the one that worked belonged to a run that seemed to have failed. A third run said "that is not the operator's token", and so did an early run with the new token.

Stopping the recovery when its caller hangs up would not be enough, since the hang-up can come just after the token is saved. So the command now tries the files that its runs have saved, and names the one that works, both after a success and after a 401.
It only reads the status or the settings with them, and never forces anything with a token that the operator did not give it. `RecoverCommandTest` has both cases.

**What held.**

- The survivor was killed just after the token was replaced, while the command went on. The command finished with a further token, and named it. Both earlier tokens then got a 401, also after another restart of the survivor.
- The lost servers then returned on their folders. All three refused the old token, and had all 50 sensors.
- A key that was revoked before the loss got a 401 at every step, and a good key a 200.

**The changed tests.** The two former expected failures, and the test with read-only credentials, now require less: only that nothing is acknowledged to the *new* token. That is what the design promises, and the limit is stated above.

## Since control seats

`recovered-NAME` is gone. A recovery from a minority now [makes a new cluster](../control-seats.md), which assumes that the old one runs. So case 1 has joined the others: only the token protects its writes.
In exchange, the budgets are no longer spent twice in any of them, unless the operator has said that the old cluster has stopped.
