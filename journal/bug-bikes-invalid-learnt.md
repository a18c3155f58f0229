# A dock that called its count invalid was rejected for it

**How it showed.** A tester, on a real server and gateway, had a dock answer `{"value": 0, "bikes_valid": false}`, or with an error under `bikes` or `docks`. The 0 was learnt, and the dock rejected at 0.0001. aa481e6 does the same.

**Cause.** [The fix for faults of parts](bug-part-fault-silences-device.md) excused everything under those words, though they name what a dock measures.

**Fix.** Under `docks`, `bikes`, `slots` or `mqtt`, only a count or a list of the broken, or one entry of a list, is excused. `threshold` is a setting only as the last word of a key.

**What failed first.** The first attempt passed.

**Test.** Seven new cases of `MoreRemarksTest.anyOtherStillSilences` fail without the fix. The tester's script passes on a real server.

**Checked.** Not yet.

**Cost.** A device that reports an error of its MQTT uplink beside a good value counts as silent.
