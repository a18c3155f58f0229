#!/usr/bin/env python3
"""Beside a gateway whose clock is ahead, one read leaves a sensor that pushes steadily unchecked for good.

Promise: P108 (labels follow an acknowledged push at once). docs/reference/pushes.md: a sensor is unchecked "until it
says something that is later than both". The runbook excuses only a push that the two times put on different sides of a
read.

Steps: one server with a true clock. Its gateway is LEAD (13) s ahead. A dock is read once, and then pushes a new value
every PERIOD (10) s, with true times. From the second push on, each is later than the read by both clocks.

Expected: at most the first push is disputed. Got: every push is, and the dock stays unchecked with its old reading.

Cause: a dispute makes the newest observation MIXED, and ends it at the push's time. ReadingOrder.mayPrecedeByGateways
then adds the gateways' lead to that time as if it were a read's, so each push disputes the one before. It takes a lead
that is over the period, by up to 5 s plus the pushes' DELAY.

--control gives the gateway a true clock.
"""

import glob
import os
import time

from kit import CONTROL, need, push, register, row
from rig import Rig, until

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")
LEAD, PERIOD, DELAY = (float(os.environ.get(*one)) for one in (("LEAD", 13), ("PERIOD", 10), ("DELAY", 0)))

with Rig(1, "300m") as rig:
    os.environ.update(
        LD_PRELOAD=LIBRARY,
        FAKETIME=f"+{0 if CONTROL else LEAD}",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        NO_FAKE_STAT="1",
    )
    rig.start_gateway({"dock": 12})
    del os.environ["LD_PRELOAD"]
    register(rig, "dock", gateway="g", reads_per_hour=1)
    until(lambda: row(rig, "dock", "gte=5&confidence=1")["label"] == "verified-match", "a verified match", 30)
    read = rig.contacts["dock"][-1]
    for n in range(1, 6):
        time.sleep(max(0, read + n * PERIOD + DELAY - time.time()))
        reply = push(rig, "dock", 20 + n, read + n * PERIOD)
        time.sleep(1)
        print(f"{n * PERIOD:.0f} s after the read it pushes {20 + n}:", reply, last := row(rig, "dock"), flush=True)
    need(len(rig.contacts["dock"]) == 1, "it was read again")
    raise SystemExit(1 if last["label"] == "unchecked" else 0)
