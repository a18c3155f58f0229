# A push that was held up replaced a newer one

**How it showed.** In burn seeds 25771013 and 15772031, a sensor showed an older pushed reading after a newer one had been acknowledged. The older one had the higher `seq`. No clock was wrong.

**Cause.** An entry of pushes carries its sender's time, and replicas apply it as if that were the present. A reading that is dated well after the present counts as from a wrong clock, and blocks nothing.
So if the network or a pause held an entry for over 10 s, the readings that were saved meanwhile looked misdated, and its older ones replaced them.

**Fix.** The leader gives its own time to an entry that is over a second old, just before it logs it. Replicas apply entries as before, so no format or version changes.

**Test.** `PushedReadingsTest.aPushThatAPausedServerHeldDoesNotReplaceANewerOne` fails without the fix.

**Cost.** The leader parses each entry of pushes once more. We did not time that.

**Limit.** A leader that is unsure of the time, just after its clock has leapt, logs the entry as it came.
