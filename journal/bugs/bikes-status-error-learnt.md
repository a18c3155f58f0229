# A dock that said that its count had failed was rejected for the 0

**How it showed.** An independent check, on a real server and gateway, had a dock answer `{"value": 0, "bikes_status": "error"}`. The 0 was learnt, and the dock rejected. aa481e6 takes that for no reply, and so it does `"bikes_quality": "bad"`. Both learnt the 0 beside `"bikes_read_failed": 1`.
A comparison with aa481e6 then showed the same for `"measurement_status": "error"`, `"water_level_quality": "bad"` and the like.

**Cause.** Only the whole device's status could be a fault. And any number beside `bikes` and `failed` passed for [a count of broken bikes](bikes-invalid-learnt.md).

**Fix.** A faulty status of the docks, bikes or slots as a whole is no reply. So is a bare word of failure as their quality, state or health, or as the status or quality of the measurement, count, level and so on. So is a number under a key that also names the counting, such as `read`, `bus` or `sensor`.
What is about some of them only raises doubt: an object under a name such as `3`, `A3` or `slot_3`, the status `"1 broken"`, `"broken_docks": "1"`, `"broken_bikes": {"electric": 1}` and `"docks_with_errors": 1`. So does the setting `"fault_threshold_c": 80`.

**What failed first.** The first fix heeded only a status, and knew one dock only by a key of digits. An independent check found that `"docks": {"A3": {"status": "error"}}` then silenced its station.
The second was run on 11,421 made-up replies beside aa481e6 and the code before it, and every change was read. That showed three mistakes before it was committed: it took `i2c` for a dock, `error_threshold_exceeded` for a setting, and `"pm25_quality": "bad"` for a failure.

**Test.** Seven cases of `MoreRemarksTest` fail without the first fix, and 14 more without the second. On a real server, the check's six replies are now read as above.

**Checked.** An independent check gave 31 replies to a real gateway and server, and to aa481e6. None of 13 with a fault in one part silenced its station. Of 18 that report a failed count, 11 are no reply; the 0 is learnt beside the other 7, such as `"measurement_status": "timeout"` and `"measurement": {"status": "error"}`, as on aa481e6.

**Cost.** These are rules of thumb, and a reply does not say what its keys are about. The value is still learnt, and never verified, beside a fault in one entry of a list, as in `"bikes": [{"error": "counter unreadable"}]`, beside `"status": {"bikes": "error"}`, and beside `"temperature_status": "error"`, which aa481e6 took for no reply and which may be about the housing.
`"mqtt_status": "error"`, `"mqtt": {"last_status": "timeout"}` and `"docks": {"north": {"status": "error"}}` beside a good value silence a device; aa481e6 verifies the last two.
