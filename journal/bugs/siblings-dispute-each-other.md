# Sensors of one device that were read together turned unchecked

**Found by** an independent check of the clients and connectors: `lab/bugs/connectors/siblings_dispute_each_other.py`.

**How it showed.** After 40 good answers, 18 of 20 monitors were unchecked.

**Cause.** Each reply's other value was pushed with a time inside that sensor's own read, and the noise between the two was a dispute.

**Fix.** The gateway holds a sibling's value for 250 ms, and while that sensor's own read is under way. It drops the value if that read gives one. A fault is not held.
Sending siblings' values along the path of reads would need a change to the gateways' protocol, and their times would still overlap.

**Test.** `OwnReadsFirstTest`.
