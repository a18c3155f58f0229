# A device's last report lost its value

**Found by** an independent check of the connectors, as a lead.

**How it showed.** A 2.05 without Observe was passed on as no reply.

**Cause.** Only its meaning as the end of the observation was read.

**Fix.** It gives its value, and ends the arm. A late copy of an earlier answer looks the same, so the value is left out if a request under that token in the last 247 s was not answered in its acknowledgement.

**Test.** `ObserveTest.aRepeatedOrOvertakenNotificationIsNoNewsAndNoneIsTakenForAnAnswer` and `aLateAnswerToACancelIsNotTakenForALastReport`, and `RelayArmsTest.passesOnALastReportsValueAndEndsItsArm`.
