#!/usr/bin/env python3
"""While one server of three is 1.5 s behind, a push that follows a move is acknowledged and dropped, and repeating it does not help.

Promises: P108 and P125 (only a push from before the last move is dropped). The known issues excuse only races with reads and reports.

Steps: a sensor that only pushes is moved through s1. After the 200 it measures, and pushes through s3 with the true time.
It repeats that push through s1 five seconds later.

Expected, as with --control, where all clocks are true: the sensor has that reading.
Got: both pushes get a 200 with nothing refused, and the sensor has no reading.

Cause: PushWriter.pushOf dates the push by its arrival on s3's clock, which is before the move's date by s1's.
ReadingOrder.mayPrecedeMove allows for no skew, and Pushes.take has noted the push, so its repeat counts as known.
"""

import glob
import os
import time

from common import CONTROL, DOCK, Cluster, give_up, verdict

WRONG, OFFSET = () if CONTROL else (3,), "-1.5"
LIBRARIES = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or give_up("it needs libfaketime")


class Skewed(Cluster):
    def start(self, n, *more):
        if n in WRONG:
            os.environ.update(
                LD_PRELOAD=LIBRARIES[0],
                FAKETIME=OFFSET,
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
            )
        super().start(n, "--directory-partitions", "2", *more)
        os.environ.pop("LD_PRELOAD", None)


with Skewed(3) as rig:
    rig.full_copies()
    rig.must("PUT", "/v1/sensors/dock", DOCK)
    rig.push("dock", 3, server=3)
    rig.must("PUT", "/v1/sensors/dock", {**DOCK, "lat": 51.6})
    time.sleep(0.3)
    taken = time.time()
    print(rig.push("dock", 20, taken, server=3))
    time.sleep(5)
    print(rig.push("dock", 20, taken))
    reading = rig.must("GET", "/v1/sensors/dock").get("reading")
    print("Its reading:", reading)
    verdict(["the acknowledged push is gone"] * (not reading or reading["value"] != 20))
