# Three bug hunts, and their leads

Twenty-nine independent checks, all made by models, ran on real processes in three hunts. In each, some took the core, the clients and connectors, and the operator's tools, beside [the promise check](promise-check.md). The rest took the fixes as they landed.
Each bug's file says how it was found, and what a check made of its fix. **The third hunt still found new bugs in every part,** several in fixes of the same hour.
In the third, [servers that 0.1.0 had removed](bugs/removed-under-0.1.0-returns.md) lost acknowledged sensors, and [the Java client](bugs/java-client-repeats-old-write.md) and [a run of simultaneous writes](bugs/simultaneous-writes-chain.md) each undid a write.
Four earlier finds did that too: [a stop that looked short](bugs/stop-looks-short.md), [a pipelined write](bugs/pipelined-write-undoes-later.md), [stamps ahead of the clock](bugs/write-stamps-run-ahead.md) and [a write that changed nothing](bugs/unstamped-no-change-write.md).

## Leads that nobody has followed

None is a find: each was read from the code, or seen once.

| Where | Lead |
|---|---|
| Recovery | After a recovery beside a drained server, the map was still on one disk 13 s later, in one run. By reading, a server that was idle is barred from it for 45 s. |
| | Beside one cut link, single writes through its ends took up to 9 s, and reads were slow too. |
| Clients | A `timeoutMs` of `null`, `""` or -1 is taken, and a search with no wait then fails with "no server answered in time". Rows that are wider than those tried may still fail at 2 Mbit/s. |
| Gateway | A MAC address as a key under `seen`, or a `Date` that cannot be read, is no reply. aa481e6 verifies both. |
| | A gateway that was registered at 5 reads a second, but started with 50, sent 9 in one second, in one run. |
| Searches | An answer that a move overtakes may show the sensor's new reading at its old place. The clients' demotion ignores the kind's `max_age_s`. |
| | 13 searches of the Java client failed up to 1.3 s past their limit, while four servers started on five cores. No control was run. |
| Writes | The Java client may report a 4xx after a first try that saved. Across servers, [a run of simultaneous writes](bugs/simultaneous-writes-chain.md) may still undo a later one. |
| Restores | A spare keeps the learnt model of an earlier backup, and says nothing. Whether a kind has learnt anything is judged by its first shard alone. |
| | A restore passes over a key whose name exists, and says nothing. |
| Certificates | `credentials retire` does not warn of machines on shared certificates. One answer was incomplete while the authority was replaced, on a crowded machine. |
| Kinds | The replicas of a deleted kind's shard were deleted and came back every 10 s, in one run. Only the logs showed it. A change to a gateway that races a kind's deletion may wait 30 s, if a server is down. |
| Import | Importing the API's own listing of sensors keeps `moved_at` and `version` as attributes. The summary says so. |

## Leads that were no bug

| Lead | Why not |
|---|---|
| With two of five servers paused amid moves, incomplete counts were too high, and paged listings had sensors at old places. | A simulation of 30 seeds moved 400 sensors past a cut-off server, and then paused two others. Counts were up to 216 too high, and up to 124 rows at old places. No id came twice, and each such row had both its places inside `missing`, as the manual allows. In 27 seeds `missing` covered every sensor, so only three put that to the test. |
| A slow leader kept its groups for 12 s while a follower was also paused or restarted. | By reading: it takes both followers to replace a leader that is still heard. That is two faults in one group, and P29 covers one. |
| A lead passed between live servers 3.9 s into a pause. | Not repeated. By reading: a handover that is asked for waits for a silent member, but one by a leader that cannot store does not, nor does an election. No page of that run was incomplete. |
| `kinds put` resets what it does not name. | Both releases document that, and `kinds change` keeps the rest. |
| `Survey` keeps its witnesses after a later `Doubt`. | By reading: they are named only once a recovery is ruled out, and none can then write off a server that answers. |
| An unusable CoAP report leaves a sensor surer than silence does. | By reading: the arm ends, and the sensor has its plain forecast until it is tried again. |
| At 500 searches a second, a pause drives the JavaScript client to its limit of 1,024 requests. | By reading: each search stays for `wait_ms` and `patienceMs` before it can know of the pause. The limit is documented, and the excess is refused and not answered wrongly. |
| A write whose reply is withheld on an open connection fails after 35 s, though it was saved. | By reading: it fails with `UNAVAILABLE`, which is documented to leave that open. To send it elsewhere meanwhile could undo a later write. |

## A test that fails on a crowded machine

`TrialTest` runs on real time. It has failed twice, with 2 and then 1 of 799 answers incomplete, while the machine's load was about 150 and then 60 to 100 on 32 cores. Neither was traced, and neither it nor the system was changed for that.
