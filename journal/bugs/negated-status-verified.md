# "Not operational" was verified

**How it showed.** An independent check found it, with a real server and the reference gateway. A value verified beside `"status": "not operational"`, `"station_closed": true` or `"statusValue": "Not In Service"`.

**Cause.** The words for being in service were known as keys, and not as a negated status. Keys were matched whole, so one with its owner before it was missed.

**Fix.** Each of those words raises doubt when it is negated in a text, or when a word for the whole device stands before it in a key. The check also saw `"minutes_since_reading": 30` verify: that key now counts as an age under any unit.

**What failed first.** Nothing was built, but two wider rules were passed over: any `not` would doubt a bay's `"not occupied"`, and any owner a fridge's `"door_closed"`.

**Test.** `MoreRemarksTest`; its thirteen new cases of this kind fail without the fix.

**Checked.** An independent check reran the 13 replies of the report with a real server and the gateway of 2d5ba659, and none verified. Twelve others with the same words did, in each of two runs. Among them are `"not_operational": true`, `"is_station_closed": true`, `"active": "inactive"` and `"status": "no longer in service"`.

**Cost.** A bay that says `"sensor_active": false` when it is free no longer verifies then. A list of words is never whole: see [the first fix](fault-remarks-ignored.md).
