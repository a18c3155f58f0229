# A recovery left everything on one disk, beside an idle server

**How it showed.** It was an independent check's lead, from reading the code, and the simulation showed it. Of five servers one had been drained, and three others were lost. After the recovery and a restore, groups still lacked a second copy a minute later, though two servers ran.

**Cause.** No group gets a copy on a draining server. A recovery called off the drains only if [every server that was left had one](draining-survivor.md).

**Fix.** It calls them off unless two servers are left that have room and no drain. Two is what [a split asks for](split-onto-one-server.md), since one lost disk then loses nothing.

The same suspicion also covered servers that are full. Those cannot take a copy, and a recovery must go on with what is left, so that stays. By reading, `status` then says that there is too little room.

**What failed first.** Nothing.

**Test.** `RecoveryStateTest.shouldKeepNothingOnOneDiskBesideAServerThatWasBeingDrained` fails without the fix. With it, the survivor is lost too, and no sensor is.

**Checked.** An independent check drained one of five real servers and killed three others, once. After the recovery and a restore, all 600 sensors were there, and all 13 groups but the map were on both servers. The map was still on one when the lost servers were started, 13 s after the recovery; by reading, a server that was idle is barred from it for 45 s.

**Cost.** The operator must drain that server again.
