# Lists of gateways that are sent to different servers at once pass the cluster's limit of 20,000 together (open)

An independent check found it on real processes, and `lab/bugs/limits/gateway_lists_pass_limit_together.py` shows it. The cause comes from reading the code.

**Promise:** docs/reference/limits.md (20,000 gateways in a cluster), which guards P67.

**Steps:** three servers. Each is sent its own list of 15,000 gateways at the same moment. With --control, one after another.

**Expected:** one 200 and two 400s. Got: two or three 200s, and 30,000 or 45,000 gateways.

**Cause:** GatewayWrite.of counts on the sender's copy of the metadata, and the write is not conditional on that count. It is a race, so one pass proves no fix.

**What was tried.** No fix yet. The script is expected to fail.
