# Lists of gateways that are sent to different servers at once pass the cluster's limit of 20,000 together

An independent check found it on real processes, and `adb4a9b2:lab/bugs/limits/gateway_lists_pass_limit_together.py` shows it. The cause comes from reading the code.

**Promise:** docs/reference/limits.md (20,000 gateways in a cluster), which guards P67.

**Steps:** three servers. Each is sent its own list of 15,000 gateways at the same moment. With --control, one after another.

**Expected:** one 200 and two 400s. Got: two or three 200s, and 30,000 or 45,000 gateways.

**Cause:** GatewayWrite.of counts on the sender's copy of the metadata, and the write is not conditional on that count. It is a race, so one pass proves no fix.

**Fix.** A write that adds gateways names the limit, and the metadata counts as it applies the write. One that no longer fits changes nothing, and its next try gets the 400. This needs cluster version 9.
Making all such writes conditional on one entry would have needed no version. But gateways that are added one by one, many at once, would then have had to take turns.

**Test.** `GatewayLimitTest`: three lists that reach the limit exactly are all saved, and with one more in each only two are. Without the fix all three were.
