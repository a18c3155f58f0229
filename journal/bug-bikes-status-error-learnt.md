# A dock that said that its count had failed was rejected for the 0

**How it showed.** A tester, on a real server and gateway, had a dock answer `{"value": 0, "bikes_status": "error"}`. The 0 was learnt, and the dock rejected. aa481e6 takes that for no reply. Both learnt the 0 beside `"bikes_read_failed": 1`.

**Cause.** Only the whole device's status could be a fault. And any number beside `bikes` and `failed` passed for [a count of broken bikes](bug-bikes-invalid-learnt.md).

**Fix.** A faulty status of the docks, bikes or slots as a whole is no reply. So is a number under a key that also names the counting, such as `read`, `bus` or `sensor`. An object under a number, as in `"docks": {"3": {...}}`, is one entry of a list, and only raises doubt.

**What failed first.** The first attempt passed.

**Test.** Seven new cases of `MoreRemarksTest` fail without the fix. On a real server, the tester's replies above now count as none.
A fault in one entry of a list, as in `"bikes": [{"error": "counter unreadable"}]`, is still taken for one bike's, so the 0 beside it is learnt, as on aa481e6.

**Checked.** A tester gave 28 replies, from 3 docks each, to a real gateway and server, and to aa481e6. Of 18 that report a failed count, 9 are no reply; the 0 is learnt beside the other 9, such as `"bikes_state": "error"`, and of those aa481e6 refuses only `"bikes_quality": "bad"`. Of 10 with a good value, which aa481e6 all verifies, 4 now silence the device, such as `"docks": {"A3": {"status": "error"}}` and `"docks_status": "1 broken"`.
What it found is open, and no fix has been tried. `oneFaultyDockWithANameDoesNotSilenceItsStation` and `aCountOfBadQualityIsNoReply`, in `MoreRemarksTest`, are expected to fail.

**Cost.** `"mqtt_status": "error"` beside a good value now silences a device too. The tester saw four more replies silence one that aa481e6 verifies, and they were left so: `"broken_docks": "1"`, `"broken_bikes": {"electric": 1}`, `"docks_with_errors": 1` and `"fault_threshold_c": 80`.
