# Naming histories

## The problem

Servers told two histories of one cluster apart by names, counts and wall clocks. Each patch to `LoneStart` had closed one case, and independent checks of replication and recovery found seven more ways round, on real processes.
In four, an old copy of a folder made the sound servers answer from its history. In two, a recovery with no right to the cluster made it discard its data. In one, a wiped server joined an earlier cluster.

Three mistakes lay under them:

1. A lone folder took silence, or any answer at all, as proof that it was current.
2. Two histories could exchange frames, and the higher term, metadata version or epoch then won.
3. An empty server believed whoever called it.

[The manual](../docs/internals/replication.md#histories) has the rules that replaced them. All options below were reasoned through; only those marked as built were run.

## A lone folder

| Option | Verdict |
|---|---|
| Wait only for seeds that the folder does not know, and count only those with data | A known seed may have been down while the cluster grew past it. A lone voter needs nobody's part in a change, so no answer short of a later log proves anything. |
| Let a short stop vouch for the folder, as it does for a recovery | A copy can be taken, the cluster grown and the copy put back in 35 s. |
| Let newcomers register, give them no replica until the founder restarts with seeds, and need no word | The same hole: the registered server may be the one that lags. |
| **A server that would lead unasked lets nobody join. Any other lone voter waits for a later log, or for the operator.** | Built. A site of one pays nothing. Growth costs a restart and one command. |

We first applied that to a recovery's survivor without exception. Two of nine seeds of `RandomDisastersTest`, and seven cases of `ReturningLostServerTest`, then waited for the operator where a survivor merely restarted beside the returning servers.
So a survivor goes on if [its mark](waiting-for-holders.md) says that it has had no second voter since, and all its servers and seeds answer.

### What is left, and why no fix exists

Put the founder's whole machine back to when it was alone, with its command line and its credentials folder, while no other server is within reach. It then has the same files and options, and hears the same silence, as a real cluster of one that has rebooted.
A deterministic program must do the same in both cases. Waiting in both would make every site of one server need its operator after every start, and that word would go into a boot script.
The same holds for a founder that has no seeds and read-only credentials, because 0.3.0 grew it so or because the seeds were taken away.

`FoundersOldDiskTest.shouldGiveNoneWithItsWholeMachinePutBack` is expected to fail. Such a founder lets nobody join, the sound servers take none of its frames, and it sets its folder aside at their first.

## Two histories

| Option | Verdict |
|---|---|
| Keep epochs, and add a check of the token and of removals | The rival would still take the real cluster's frames, and a grown old copy has the same epoch. |
| Keep the list of forks only in each `server` file | One damaged file would make a lone survivor look like an old copy, and set the only data aside. |
| Draw the id of growth when the first newcomer is admitted | If the founder crashed before saving it, the newcomer would make it set the only data aside. |
| **Keep the list in the metadata and the `server` file, and draw that id once the metadata has a second voter** | Built. A true founder has the second voter in its own log by then, so no order of writes matters. |
| Let the longer or later list win | That is the bug. Rivals discard nothing, and the operator chooses. |
| Stop every server that hears any rival | One returning old server could then stop a healthy cluster. So a rival that we have written off stops us only if it serves and forked first. |

Frames carry only the last id, 9 bytes. The whole list goes along only to a server that was last heard with another, so a new fork drops no frame.

A wrong guess: that a server knows of a replaced token once the replacement is acknowledged. In the first run of `RivalHistoriesTest`, a follower was paused before it had applied the entry, and gave way.
The replacement is now announced to every running server first, and each saves it at once. A server that was down at the time still gives way, which counts as one lost disk.

## An empty server

It had three ways to join a caller that is not its seed: it has no seeds, all its seeds are empty, or the caller has removed the silent ones. An earlier cluster can meet each condition, so all three are gone.
If its seeds belong to several clusters it goes with the most, after giving them 0.5 s. If the only seed that answers runs on a folder of an earlier cluster, the command line itself names that cluster, and nothing can tell.
It counts its seeds again [before it follows a recovery](bugs/empty-server-joins-void-history.md).

## Cost

- Growing from one server takes a restart and `servers recover`. A lone server with seeds needs that word at each start.
- A wiped server whose seeds are all empty or gone needs a new seed.
- After two recoveries that did not know of each other, the operator must empty one side. Before, the later one won.
- Gateways and clients that saw the rival's higher generation refuse the real cluster until they restart.
- A founder's old copy is always set aside and copied afresh, even if it had not diverged.
- Until an upgrade is finalized there are no forks, so only the rules for lone and empty folders apply.

## Leads that were tried

| Lead | Outcome |
|---|---|
| A snapshot drops acknowledged entries from a follower's disk | [It does not](snapshot-over-longer-log.md). A new case of that test restarts the follower and wipes the leader, and the write survives. |
| Servers of one history go on serving inside another, or have their logs overwritten | Not since frames name their history. `RivalHistoriesTest` and `LoneStartTest` read every sensor back afterwards. |
| Restarted clients take the old cluster again | The old cluster now waits, so there is nothing to take. It stays true beside one that was only cut off, and after a restore into a new cluster. |
| Two clusters from 0.1.0 with one set of credentials | [As a test shows](bugs/clusters-without-ids.md), each draws its own fork once its upgrade is finalized, and they are rivals from then on. A folder from before that still passes for either. |
