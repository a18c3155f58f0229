# A push that was held up replaced a newer one

**How it showed.** In burn seeds 25771013 and 15772031, a sensor showed an older pushed reading after a newer one had been acknowledged. The older one had the higher `seq`. No clock was wrong.

**Cause.** An entry of pushes carries its sender's time, and replicas apply it as if that were the present. A reading that is dated well after the present counts as from a wrong clock, and blocks nothing.
So if the network or a pause held an entry for over 10 s, the readings that were saved meanwhile looked misdated, and its older ones replaced them.

**Fix.** The leader gives its own time to an entry that is over a second old, just before it logs it. Replicas apply entries as before, so no format or version changes.

**Test.** `PushedReadingsTest.aPushThatAPausedServerHeldDoesNotReplaceANewerOne` fails without the fix.

**Cost.** The leader parses each entry of pushes once more. We did not time that.

**A second hole.** At first, a leader that was unsure of the time, just after its clock had leapt, logged the entry as it came. An independent check lost a newer push that way.
Such a leader now refuses the entry as busy, and its sender tries again. `anEntryThatWasHeldUpReplacesNoNewerPushAsTheLeadersClockLeaps` fails without that.

The same check read the code for other holes, and found none:

| Question | Answer |
|---|---|
| Can a command reach the log another way? | No. Only `Replica.replicate` logs commands, whether they are local, passed on or repeated. |
| Can the new time make a read or report younger, or change a budget? | No. Those are in `Contacts` entries, and a push has its own date. |
| What if the leader pauses after it has read its clock? | It logs the entry in the same task of the group's loop, so no later reading can come before it in that log. |
| What if the entry cannot be parsed? | The leader halts before logging it, where every replica would have halted in applying it. Only servers build these entries. |
