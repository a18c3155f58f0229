# `"unavailable": "probe unplugged"` verified again

**How it showed.** An independent check found it with the reference gateway. So did `"diagnostics": {"unavailable": true}`, and `"responsive": false`. [The last fix to these words](unresponsive-key-verified.md) had caused most of them, and it was never released.

**Cause.** To let a link's `"down": 48` verify, all words for an absent device had been limited to a plain yes at the top.

**Fix.** They raise doubt again with any member, and at any depth. Only `down` with an amount is exempt. `responsive`, `sensor_alive` and `is_data_available` are known too.

**What failed first.** The first attempt passed.

**Test.** Twelve new cases of `MoreRemarksTest` fail without the fix. The check's script shows it no more on a real server.

**Checked.** An independent check ran the report's script on a real server with 1bc00374, and none of its 18 replies verified. Of seven more, each tried twice, only `"down": "3 hours"` and `"system": {"down": 1}` verified, since both pass for a link's rate.

**Cost.** A count of parts under such a bare key, as in `"docks": {"unavailable": 2}`, keeps the value from verifying.
