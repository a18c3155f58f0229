# An independent check of five voters

Someone who wrote none of it read the quorums, the joint changes and the restart gate, reasoned out stories that might break them, and aimed deterministic tests at those.
The check lasted half an hour.

## What broke

Two stories lose an acknowledged write inside the stated fault model. Both failed at their first run, and are now fixed. [bug-survey-out-of-date](bugs/survey-out-of-date.md) tells them.
They came from asking of each sentence in the safety argument *when* it is true. The argument treats the answers to a survey as if they were given at one moment, and they are not.

## What held in the simulation

`FaultsDuringChangesTest` stops a change of voters at every moment, while a client writes and the log is short enough for snapshots. The group must then elect a leader that has every acknowledged write.
It ran once with 22 cases and steps of 1.5 ms plus a twentieth of the time so far, and all passed. The suite keeps 14 cases, with coarser steps.

| Fault | Changes |
|---|---|
| One server dies and all the others restart | A move among five, also of the leader; a move among four; four to five; five to four |
| A power cut that wipes two disks | A move among five |
| A power cut, after which one disk is a copy from before the change | A move among five and four to five, each beside a dead server; three to five; five to three |

## What held on real processes

Five servers of 0.2.0 took a steady stream of writes, and were all killed a second into a drain, while several groups were moving. The new build, from before the fix above, was started on their folders.
All 21 groups grew to five copies. Two servers were then killed at once, and a write went through after 0.8 s. Those two came back with wiped folders, and the cluster healed.
Then three were killed and two of them restarted. A write went through after 26 s, which includes starting two JVMs on two cores that also ran a test suite, so it says nothing of the 2 s target.
All 363 acknowledged writes could be read at the end. An earlier run without the drain also grew to five, but its script then waited in vain for `healthy`, since it had registered a gateway that did not exist.

## Stories that failed on paper

These were reasoned through against the code, and not run.

- **A stale read at four voters.** The leader and one follower confirm it. Every election takes three, and so one of those two.
- **A stale read on a follower with an old configuration.** It counts other voters only if its configuration has the leader's index.
- **A lease held by a newcomer whose promotion is rolled back.** It is still a learner in the next leader's committed configuration, so that leader waits for its lease.
- **A lease held by a voter that is being removed.** It is never sent its removal, so the removal commits only after the lease has lapsed.
- **A fence that is dropped because its member was removed.** Whoever knows of that removal has a log that the removed member lacks, and refuses it anyway.
- **An append that was in flight when a fence fell.** Its sender has stepped down, and counts no reply.
- **A hidden branch that left a joint configuration the other way.** Either branch begins with a joint quorum, which the survey covers.
- **A snapshot that names a later configuration than its index.** A leader appends a change only after the one before is committed, and says so in the same message.
- **The staying pair of 0.2.0.** "The pair, or any three of four" is exactly the joint quorum of the old and the new three, which is how its stored form is now read.

## Left open

- No test opens a folder in which 0.2.0 stored a staying pair (`first_two_stay`). The code for that was only read.
- The witnesses' rule counts on three voters knowing each membership, beside one silent server and one old disk. Five voters allow two bad disks, so all three could be hidden.
  To do harm, that also needs a quorum of former members that never learned of their removal. No story was found for that inside the fault model, and the Spin model leaves the rule out. [One was found later](bugs/hidden-witnesses-lose-write.md).

## The tests that the change altered

None was found to assert less of the scenario that it runs. Three things are worth knowing.

- Some 20 scenarios now pin three copies with `withThreeCopies`, so they no longer run the default. Most need that to strand a group. `OneWayLinkTest`, `MapWitnessesTest`, `MapChangeBesideFaultsTest`
  and `MapChangeInShardsTest` have no twin with five copies.
- Two cases of `PowerCutTest` went from five servers to six, since on five every server now holds the map. That follows a real loss: on five servers, a power cut beside any dead server now needs the operator.
- `RebuiltDirectoryTest` bounded a client by 10,000 tries, and now by 60 simulated seconds. That bound only ends a loop, and the checks of the data are unchanged.
