# A dock that called its count invalid was rejected for it

**How it showed.** An independent check, on a real server and gateway, had a dock answer `{"value": 0, "bikes_valid": false}`, or with an error under `bikes` or `docks`. The 0 was learnt, and the dock rejected at 0.0001. aa481e6 does the same.

**Cause.** [The fix for faults of parts](part-fault-silences-device.md) excused everything under those words, though they name what a dock measures.

**Fix.** Under `docks`, `bikes`, `slots` or `mqtt`, only a count or a list of the broken, or one entry of a list, is excused. `threshold` is a setting only as the last word of a key.

**What failed first.** The first attempt passed.

**Test.** Seven new cases of `MoreRemarksTest.anyOtherStillSilences` fail without the fix. The check's script passes on a real server.

**Checked.** An independent check reran the script twice on a real server and gateway, with 16 more faults beside a 0. The script's own faults were silenced, but 7 of the 16 were learnt and the dock rejected, among them `"bikes_read_failed": 1` and `"bikes_status": "error"`, which aa481e6 takes for no reply. A good value beside `"broken_docks": "1"` or `"fault_threshold_c": 80` counts as silent, where aa481e6 verifies it.

**Cost.** A device that reports an error of its MQTT uplink beside a good value counts as silent. [A later fix](bikes-status-error-learnt.md) covers more such replies, and silences a few more.
