# A broken dock or a weak battery silenced a working device

**How it showed.** Reading the code, and then giving 112 made-up replies to the code of aa481e6 and to today's. A value beside `"broken_docks": 1`, `"crc_errors": 2`, `"battery_ok": false` or `"fault_threshold": 5` counted as no reply, where aa481e6 takes it.
[The fix to faulty replies](fault-remarks-ignored.md) had caused it, and it was never released.

**Cause.** A word for a fault silenced the device in any key, at any depth.

**Fix.** Under a short list of parts that do not take the reading, of counters and of settings, it only raises doubt. The value is learnt, and verifies nothing. Nothing verifies that did not before.

**What failed first.** The first attempt passed.

**Test.** The 11 cases of `MoreRemarksTest.aFaultOfAPartOrAWordInASettingOnlyRaisesDoubt` fail without the fix. `anyOtherStillSilences` guards the rest.

**Checked.** An independent check gave five replies with a broken part or a setting to the reference gateway and a real server with 1bc00374, twice: each was learnt, and none verified. A bike dock's `{"value": 0, "bikes_valid": false}` [was learnt too](bikes-invalid-learnt.md), and the dock was then rejected, as it is by aa481e6.

**Cost.** A device whose weak battery does spoil its value is learnt from. Any other key with such a word, such as `"measurement_error": 0.02`, still silences its device, as the tutorial says.
