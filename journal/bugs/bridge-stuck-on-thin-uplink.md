# The bridge stuck on a thin uplink

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_stuck_on_thin_uplink.py`.

**How it showed.** At 64 kbit/s a backlog of 6,000 was never saved.

**Cause.** A batch of 390 kB timed out, and was repeated whole.

**Fix.** Each try has what the link last carried in two seconds.

**Test.** `PushQueueTest.batchesShrinkToWhatAThinLinkCarries`.
