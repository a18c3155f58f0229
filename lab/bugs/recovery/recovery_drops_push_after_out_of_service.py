#!/usr/bin/env python3
"""A value that was measured during an outage is acknowledged and dropped, if the sensor had been out of service
before it.

Promises: P108 and P25 (docs/reference/pushes.md: an acknowledged push is saved, and is safe to repeat through
failures).

Steps: a dock pushes "out of service". Two of three servers are lost. 17 s after its closure the dock measures 9,
which its source can deliver only once the recovery has ended.
Expected: the dock shows 9, as with --control, which loses no server.
Got: a 200 with `unchanged`. The dock stays out of service with no reading.

Cause: LostLedgers.outOfServiceBounds widens the time of every "out of service" up to the recovery, as it does for a
restore, and Observations.yieldsToOutOfService then drops the value.
How often: 2 of 2 runs.

Adapted set-up: s1 is rescued into a new cluster.
"""

import time

import successor
from common import CONTROL, DOCK, Cluster, stamp, verdict
from rig import until

with Cluster(3) as rig:
    rig.must("PUT", "/v1/sensors/dock", DOCK)
    rig.must("POST", "/v1/readings", [{"id": "dock", "out_of_service": True, "taken_at": stamp()}])
    time.sleep(2)
    if not CONTROL:
        rig.kill(2, 3)
    time.sleep(15)
    reopened = time.time()
    if not CONTROL:
        successor.replace(rig, 1)
    reply = rig.push("dock", 9, reopened)
    time.sleep(2)
    row = until(rig.rows, "a complete answer")["dock"]
    verdict([f"the push got {reply}, and the row is {row}"] * ((row.get("reading") or {}).get("value") != 9))
