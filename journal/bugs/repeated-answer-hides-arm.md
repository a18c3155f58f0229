# A repeated answer passed for the refusal of an arm

**Who found it.** An independent check of 0.3.0, with `lab/bugs/budget/repeated_answer_hides_arm.py`.

**How it showed.** A slow dock repeated its answer to a cancel while it was taking the next arm. Reads got all 30 beside that arm, for 35 contacts in an hour.

**Cause.** A cancel and an arm have one token, and an answer that comes apart from its acknowledgement has nothing else to match it by.

**Fix.** The gateway knows a repeat by its message id. That is not enough if the first copy was lost, so a separate answer never proves a refusal: the next probe is a cancel, and that counts only if the device acknowledged its id. See [the design](../proof-that-an-arm-ended.md).

**Test.** In `ObserveTest`: `aRepeatOfACancelsAnswerIsNotTakenForTheNextArms`, `aSeparateRefusalCountsOnlyOnceACancelIsConfirmed` and `anAnswerConfirmsNoCancelThatTheDeviceHasNotAcknowledged`. The CoAP link uses real sockets, so the simulation cannot show it.
