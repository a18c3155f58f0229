# An old "out of service" won after a recovery

**How it showed.** An independent check of the operator's tools found it on real servers, with `adb4a9b2:lab/bugs/operating/old_out_of_service_wins_after_recovery.py`.
A delayed push from two minutes before a read gave a working dock probability 0.

**Cause.** It was compared only with the shown reading, which a forced recovery drops.

**Fix.** The place in [the one rule of order](../reading-order.md) outlasts the reading.

**Test.** `ReadingOrderTest.aRecoveryLetsNoOlderOutOfServiceUndoARead`.
