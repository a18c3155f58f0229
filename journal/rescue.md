# A rescue in place of the recovery from a minority

## The problem

A forced recovery from a minority made a second cluster under the first one's credentials and id. Rival histories, the recovery's own token and the wait for every holder all guarded against that.
They still left five known ways to lose data, and made [a power cut beside one dead server](waiting-for-holders.md) an outage. Yet the last copy of the data may be on that minority, so it cannot just be given up.

## What was built

`harbinger rescue` turns stopped folders into a backup. The new cluster is then an ordinary replacement, with other credentials.

| Part | Choice | Why |
|---|---|---|
| Reading the folders | Run copies of them, force those, and take a backup | A reader of logs and snapshots would be a second implementation of every old rule, and of the reconciler. The copies open every release's folders because servers do. |
| Keeping the copies in | A network in memory that goes by name (`Enclosure`) | The folders hold the real addresses of servers and gateways. Loopback with other credentials would still dial those. It also lets the simulation run the same code. |
| Calling the copies | Their credentials stand in for the token | A new token would end the real one, and the backup carries ended secrets to every cluster that restores it. |
| The note | The server claims the last possible generation | Metadata already waits beside a later generation, until the operator overrules that. So the note needed no new field or rule, and 0.4.0 obeys it in a mark and in a peer's answer. |
| Missing sensors | The restore leaves an unnamed loss | That state exists, and refuses imports that would fill in defaults. Leaving the restore unfinished would have paused every new gateway. Such a file has format 2, because 0.4.0 ignores unknown fields and would take it for whole. |

None of the other options was built.

## Where the design had to be mended

- **The folders are on several machines.** The design has the command note each folder and its mark. But an operator copies the folders to one machine, so the notes would land in the copies, and the marks would be missed.
  A mark without the note is worse than none: once its server's folder is emptied, it vouches for the old cluster. So there is `--note-only`, for each server's own machine. A folder without a note is refused unless its mark is at hand, or the operator says that there is none.
- **The note comes after the check, not first.** Only running copies know the holders, since a folder's cache of the metadata may be damaged. So a refusal takes as long as loading the folders, and changes nothing.
- **A holder's folder must be its present one.** A note in a folder that the server has since replaced is heard by nobody.
- **Forced shards have no readings,** so the file had no `seq` for the restore to leap over. It now carries the old cluster's floor.
- **Copies that are a majority first try to go on unforced,** which keeps their last readings.

## Wrong guesses

- That every server has a mark. A cluster of one never writes one, so the first large trial was refused.
- That the servers could be counted again after the recovery, in case the log knew of more than any cache. Empty replacements had joined the copies by then, so a cluster of three counted as five. It was refused after 47 s, with its notes written. The burn found that in 3 of its first 30 seeds.
- That copying a folder cannot fail. The burn gave one an unreadable sector in a file of the audit, and the rescue ended there. A file that cannot be read now counts as damaged, as it does for a server, and the audit is not copied.

## Cost

One run each, on a shared machine with a load of 80 to 170 on 32 cores. The sensors had no models.

| Cluster | Folders given | Their size | Time | Of that, the backup | Most disk used |
|---|---|--:|--:|--:|--:|
| 10,000 sensors on five servers | 2 | 4 MB | 51 s | 3 s | 8 MB |
| 600,000 sensors on three | 1 | 211 MB | 58 s | 6 s | 211 MB |
| 2,000,000 sensors on one, so nothing was forced | 1 | 352 MB | 49 s | 29 s | 388 MB |

Of each forced rescue, 35 s are the wait that makes the lost servers count their stop as long. It stays, since a lost server that restarts sooner asks for no holder.
The command wants four times the folders' size free: for the copies, for the replicas that they give each other, and for the file.

The operator pays more than for a recovery in place: a new `init`, a restart of every gateway, and new push keys.

## What stays open

| Case | Why |
|---|---|
| The lost servers still run, or restart within 35 s of their stop | The rescue calls nobody, so it cannot see that. A recovery in place could, if they were within reach. |
| A survivor was so far behind that it takes a cluster of four or more for one of three | One folder is then accepted, and the old cluster can spare that holder. |
| A rescued folder is started by 0.4.0, and has no mark | That release does not look for the file. |
| The old cluster gets a leader all the same, and a noted server joins it | The note then counts as overruled. |
| `--as-plain-backup` | It stops nothing, and says so. |

The pod in the runbook has not been run on Kubernetes.
