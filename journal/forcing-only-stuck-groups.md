# Forcing only the groups that cannot elect

## The problem

After a power cut, `status` advises `servers recover`, and says that it loses nothing. An independent check ran it just after the metadata had elected, while two of five disks took 1.2 s for an fsync.
The command forced the shards that were still electing, and 60 of 120 acknowledged pushes were dropped. In 0.4.0, a group was stuck if it had no leader at two looks 5 s apart. That is a timer, and no timer bounds an election.

## Options

Only the last was built. The others were ruled out by reading the gate.

| Option | Verdict |
|---|---|
| Look for longer | A slower disk beats any time. |
| Force only a group with a member that `--lost` names, or with lost data | A group of three that has lost one voter has such a member, and can elect. It would still be forced while its election is slow. |
| Ask each replica whom its gate waits for | This was the first plan, and it is wrong both ways. An open replica's survey counts itself as an old disk, so one of three says that it waits for the dead voter, though the other two can elect. And a survey keeps the answer of a server that has died since, so a replica that is stuck for good may name nobody. |
| **Work it out from what each replica holds** | Chosen. A replica that hears no leader reports its members, its log's end and its bar. `Electorate` runs the gate's own `Survey` and the quorum rule on those reports. |

The choice has a risk of its own: if it wrongly says that a group could elect, the operator has no way on. So it is tested in both directions.

## Checks

- `ElectorateTest` makes a group of two to five voters, sometimes in the middle of a move. It cuts the power of some, wipes some disks, and puts one back from an old copy. It then compares the forecast with whether a leader appears.
  They agreed on all of 8,000 seeds. The suite runs 300.
- `SoundGroupsTest` has the bug, and the same with `--lost`. Both cases failed with the old rule put back.
- `lab/bugs/recovery/plain_recover_forces_sound_groups.py` on real processes: 120 of 120 pushes are left, and the command says that 9 groups have no leader yet.

## Cost

- A report grows by two lists of members for each replica without a leader. Nothing is added while groups have leaders.
- Release 0.4.0 sends no such report. A recovery in the middle of an upgrade refuses until the survivors run the new release. The plain command that ends a wait after a power cut does not need that.
- Survivors that answer the operator's server and cannot reach each other are no longer forced. The operator must mend the link.
- Metadata that waits only for a silent holder is still forced if `--lost` names one. The plain command would end that wait with nothing forced, but it is the operator's word that no recovery went on from that server, which `--lost` does not say.
