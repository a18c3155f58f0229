# `seq` went back after a dead gateway was replaced by one that cannot arm

**How it showed.** An independent check found it on three real servers, with no fault of theirs. An armed dock had reported numbers 66 and 67. Its gateway died and was deleted, and the dock went to one that cannot arm, with `reports` off.
If it was not read within five minutes, its next read was numbered 66, in 16 of 16 docks. That breaks the fifth promise.

**Cause.** Reports are numbered past the last charge, and the next charge leaves room for them only while the sensor may hold an arm. The leader said that it could hold none, with no charge in between.

**Fix.** The leader says so only once the sensor's reading is that of its last charge. Entries apply as before.

**Test.** Both cases of `RogueGatewayTest.shouldNumberAReadAboveTheReportsOfADeadGatewayBehindOneThatCannotArm` fail without the fix.

**Checked.** Not yet.

**Cost.** Behind a gateway that cannot arm, a sensor that may hold an arm, as after a forced recovery, keeps to half its budget until it has answered once.
