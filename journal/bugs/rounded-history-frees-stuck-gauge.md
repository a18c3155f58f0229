# A rounded history freed a stuck gauge

**Found by** an independent check of labels, once.

**Cause.** A history kept a gauge stuck only if it had exactly the stuck value. With fewer decimals it passed for a move, or the next reading did.

**Fix.** From cluster version 9 on, a history that has kept to a rounded copy of the stuck value since the sensor's last reading is taken to have that value. **Cost:** none known.

**Test.** `StuckSensorsTest.whenItsHistoryIsRounded`.
