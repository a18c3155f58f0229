# A restore ended as whole after a recovery had lost its sensors

**How it showed.** Read from the code, and then reproduced: a restore loaded a sensor, a recovery went on from a survivor that lacked it, and the restore's last step then succeeded, which makes answers complete.

**Cause.** That step looked for a recovery only during its own second.

**Fix.** The command passes the epoch in which it began, and the step is refused in any other. Answers stay incomplete until the restore has been run again.

A twin: a kind's model could be uploaded during a recovery, while a shard that missed a split still answers for the other half. That now waits like any write. Uploads in the first four seconds of a
recovery were all refused for other reasons, so no harm was seen.

**Test.** `RecoveryStateTest.shouldNotEndARestoreWhoseSensorsARecoveryHasLostSince`, and for the twin `shouldStayClosedAfterAnInterruptionAndThenTellOfEveryRun`. Each fails with only its check taken out.

**Checked.** Not yet tried by an independent check.
An independent check killed two of five real servers half-way through a restore of 30,000 sensors, with the shard's third cut off, and forced a recovery while the restore went on. The restore exited with 1, saying that a recovery had come between, and counts stayed incomplete until a second restore, after which all 30,000 were there. That recovery lost no sensor that the restore did not send again, so this shows the refusal and not the loss.

**Cost.** A restore must be run again after any recovery, even one that lost nothing.
