# A closure that arrived after its reopening rejected the sensor

**Found** by reading the code, and by an independent check of the clients. No release had this.

**How it showed.** A source closed a dock and reopened it, and the closure arrived last. The dock was rejected until the source's next line, if the reopening had no value, or the dock had pushed a value itself in between.

**Cause.** A sensor's latest `as_of` was forgotten at a push that had none. A reopening with no value noted its own only if it found a closure.

**Fix.** Both now keep it. It is stored as a negative number while the last push had none. A closure with an earlier `as_of` leaves the sensor unchecked, as the two lines would have in order.

**What failed first.** Dropping such a closure. `as_of` is kept for each sensor and not for each source, so a feed's copy could then have hidden a bridge's fault.

Then an independent check showed that the kept `as_of` hid a correction, if the reopening had overtaken both that and its count. So a new value that a later statement has overtaken is now taken, and left in doubt until it is stated again.
`inNoOrderDoesAReopeningHideACorrection` and `adb4a9b2:lab/bugs/connectors/correction_lost_behind_bare_reopening.py` show that.

**Cost.** A station whose feed has no usable count for it when the feed's gateway starts is unchecked at once. Before, its last count went on ageing.

**Test.** `RestatementOrdersTest.aDelayedClosureDoesNotFollowItsReopening` and `aReopeningWithNoValueMayOvertakeItsClosure`, and `adb4a9b2:lab/bugs/connectors/reopening_that_overtakes_closure_is_lost.py`.
