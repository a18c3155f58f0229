# An older push came back after a removal

**How it showed.** An independent check of the clients' record found it on real servers, with `adb4a9b2:lab/bugs/record/older_push_returns_after_reregistering.py`.
A dock pushed 12 and then 0, and was removed and registered again. A repeat of the 12 was shown under a higher `seq`.

**Cause.** A tombstone kept nothing of the order.

**Fix.** It keeps the place in [the one rule of order](../reading-order.md) and the time of the last push. Only a repeat of the newest push brings a reading back, so that a feed which repeats itself still fills the sensor.

**Test.** `PushesAcrossLivesTest.shouldNotTakeAnOlderPushAfterARemoval`.
