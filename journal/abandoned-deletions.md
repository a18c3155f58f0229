# Who finishes a deletion that its request has left

**Problem.** Deleting a kind took four commits: close it, doom it, retire its shards, delete it. Only the request drove them. An independent check hung up on 20 deletions on three real servers. After 100 s, some of those kinds still existed and refused
sensors, or gave incomplete answers, while `status` said healthy. Deleting a gateway had the same fault, with two commits.

**Options.**

| Option | Why not |
|---|---|
| One commit | The proof that no sensor is on its way needs a fence in every directory partition, and that needs the closed kind in the map first. |
| Name it in `status`, and let the operator repeat it | A note is no fix. |
| Go on after a hang-up, in the same server | It does not cover that server's death. |
| Open the kind again after a while | That cannot be told from a slow deletion, which would then get a false "in use". A doomed kind cannot be opened anyway. |
| **Let the map's leader carry on** | Chosen |

**Design.** Closing is the operator's one write: it checks the token and takes its place in the order of writes. Every later step depends only on the map and on the number of the attempt, so any server may take it, any number of times. The request takes
them itself, for speed. The map's leader looks every 2 s, and takes them for any attempt that two looks have found. This is how abandoned registrations were already finished.

A later write cannot be undone by this. Putting the kind calls the attempt off, or finishes it first if it is doomed. A sensor of that kind is refused while it is closed.

**Found while writing it.** A verdict must not rest on a directory that a forced recovery has emptied and not yet rebuilt, since that would call a kind unused. With a request, that needed a recovery within its few milliseconds.
With a leader that finishes old attempts it is likely, so the verdict is refused if a recovery runs or has come between.

**Test.** `AbandonedDeletionTest` cancels the request or kills its server at 30 moments, for a kind, a gateway and a replacement.

## An independent check

One of five real servers was sent 11 overlapping deletions and replacements, and was killed at once. After 15 s two kinds were gone. The other nine were unchanged, took a sensor, and gave complete answers. None was left half done.
No replacement took effect in that run, so it shows little about those.
