# Two bad disks and a silent newcomer lose a write

**How it showed.** An independent check of five voters had noted that all three witnesses of a membership could be hidden, but had found no story. This one, in the simulation, elected a leader without an acknowledged write:

1. A group of a, b, c, d and e swaps b for f. All store the entry that makes f a learner.
2. d and e lose power just as the joint configuration is appended. The others finish the change, and b deletes its replica.
3. a, c and f acknowledge a write, and stop.
4. a starts with an empty disk and c with an old copy, beside d and e. f stays away.

A first story cut d and e off before the move. It did not work, since no swap begins until every next voter has stored a fresh entry.
Three of five servers are at fault, which is more than promise 4 covers. But the same faults without a move make the group wait, as the manual says.

**Cause.** All five old voters answered, and only two lacked data. So only the witnesses could show the later membership, and the survey spared one silent witness. That rule was argued for one bad disk, before groups had five voters.

**Fix.** Among five voters, no witness is spared while another has no data. The survey may still go on if the voters themselves rule out a later membership. Groups of three and four need no change: at most one of their voters can have missed a change, so it would take four faults.
The cost is 0.6 s more for a start without a leader, beside both a silent witness and one without data. The Spin model still leaves the witnesses' rule out.

**Test.** `FiveVotersTest.twoBadDisksWaitForANewcomerThatAloneStillHasAWrite` fails without the fix. The window of step 2 is one round trip, and it was not tried on real processes.
