# A backlog with a fault in it undid a later "out of service"

**Found** by an independent check of the clients, with `adb4a9b2:lab/bugs/connectors/bridge_held_fault_lets_old_value_win.py`. No release had this.

**How it showed.** A gauge's last word was "out of service". A backlog of older uplinks then arrived: a value, a fault and a value. The broken gauge became a predicted match.

**Cause.** The first value put the closure in doubt. The held fault had a later `as_of`, and one closure could replace another of any date. That set the time of the last push back, so the next held value passed for a later one.

**Fix.** Only a line that says `"out_of_service": false` goes back behind a closure. Any other earlier line leaves the sensor unchecked.

**Cost.** After a backlog that ends in a fault, the sensor is unchecked and not rejected, until its next uplink.

**Test.** `RestatementsTest.aBacklogWithAFaultDoesNotUndoALaterClosure` failed before the fix.
