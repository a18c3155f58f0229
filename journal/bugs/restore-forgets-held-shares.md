# A restore forgot the shares that a device had spent

**Who found it.** An independent check of 0.3.0, with `adb4a9b2:lab/bugs/operating/restore_forgets_held_shares.py`.

**How it showed.** Thirty sensors of one device were read and removed. After a restore into a new cluster, another sensor got all 30, and made the 31st contact within five minutes.

**Cause.** A backup has no table of shares, and a restore only emptied each sensor's own bucket.

**Fix.** A restore leaves a stand-in share in every partition, as a forced recovery does, and a lost ledger of a sensor with a device owes a whole hour. See [the design](../a-devices-past-hour.md).

**Test.** `PastHourOfADeviceTest.outlastsARestoreThatKnowsNothingOfTheSensorsThatSpentIt` and `isInDoubtForASensorThatWasRegisteredBeforeTheRestore`.
