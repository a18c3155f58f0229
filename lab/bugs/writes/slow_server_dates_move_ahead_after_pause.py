#!/usr/bin/env python3
"""While one server of three is 1.5 s behind, a short pause of the others makes a push that follows a move be
acknowledged and dropped.

Promise: P108. docs/operating/runbooks/wrong-clock.md: "a minority of wrong clocks does no harm".

Steps: s2 runs 1.5 s behind. Again and again, s1 and s3 are paused for 0.4 s. Once they run, a dock is moved through
s2. 30 ms after the 200 it pushes, with its true time.

Expected: every push is taken. Got: some are `unchanged`, also when repeated, and the dock has no reading.

Cause: Offsets.Sample.from gives the most by which a server may be ahead, which includes the answer's delay.
Offsets.toMiddleMillis uses that as the middle, so s2 dates moves ahead of every clock.

--control gives s2 a true clock.
"""

import glob
import os
import time

from kit import CONTROL, need, push, register, row
from rig import Rig

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")


class OneSlow(Rig):
    def start(self, n, *more):
        if n == 2 and not CONTROL:
            os.environ.update(
                LD_PRELOAD=LIBRARY,
                FAKETIME="-" + os.environ.get("BEHIND", "1.5"),
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
                NO_FAKE_STAT="1",
            )
        super().start(n, *more)
        os.environ.pop("LD_PRELOAD", None)


with OneSlow(3, "300m") as rig:
    register(rig, "dock", reads_per_hour=0)
    time.sleep(5)
    lost = 0
    for turn in range(1, 31):
        for name, seconds in (("STOP", 0.4), ("CONT", 0.35)):
            rig.signal(1, name)
            rig.signal(3, name)
            time.sleep(seconds)
        place = {"kind": "bike-dock", "lat": 51.5 + turn / 1000, "lon": -0.12, "reads_per_hour": 0}
        if rig.call("PUT", "/v1/sensors/dock", place, server=2)[0] != 200:
            continue
        time.sleep(0.03)
        taken = time.time()
        if (reply := push(rig, "dock", 12, taken))["unchanged"]:
            time.sleep(2.5)
            push(rig, "dock", 12, taken)
            print(turn, reply, dock := row(rig, "dock"))
            lost += not dock.get("reading")
        if lost == 3:
            break
    print("Pushes lost:", lost, "in", turn, "turns")
    raise SystemExit(1 if lost else 0)
