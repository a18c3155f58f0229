#!/usr/bin/env python3
"""A server with a true clock dates a move by its peer's fast one, so the push that follows is acknowledged and dropped.

Promise: P108, and P66 (a minority of wrong clocks does no harm).

Steps: of three servers, s3 is 1.7 s ahead, and s2 dies. Docks are moved through s1. As soon as a move has its 200, the
dock pushes 12 with the true time, also through s1. Later the push is repeated.

Expected: matches. Got: each push is acknowledged as `unchanged`, and the docks have no reading, even after the repeat.

Cause: Registrations.placing dates a move by ServerClock.middleMillis, and Offsets.toMiddleMillis takes the later of two
in the middle. So when two servers answer, both use the fast clock.

--control leaves s2 running.
"""

import glob
import os
import time

from kit import CONTROL, need, push, register, row
from rig import Rig, until

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")
DOCKS = [f"d{n}" for n in range(5)]


class Skewed(Rig):
    def start(self, n, *more):
        if n == 3:
            os.environ.update(
                LD_PRELOAD=LIBRARY, FAKETIME="+1.7", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0"
            )
        super().start(n, "--directory-partitions", "2", *more)
        os.environ.pop("LD_PRELOAD", None)


with Skewed(3) as rig:
    for id in DOCKS:
        register(rig, id, reads_per_hour=0)
        push(rig, id, 0, time.time() - 60)
    rig.heal()
    if not CONTROL:
        rig.kill(2)
    time.sleep(16)
    until(lambda: rig.call("GET", "/v1/search?kind=bike-dock&gte=5")[1].get("complete"), "a complete answer")
    taken = {}
    for id in DOCKS:
        register(rig, id, lat=51.51, reads_per_hour=0)
        time.sleep(0.1)
        taken[id] = time.time()
        print(id, push(rig, id, 12, taken[id]))
    time.sleep(3)
    for id in DOCKS:
        push(rig, id, 12, taken[id])
    rows = {id: row(rig, id) for id in DOCKS}
    print({id: (one["label"], one.get("reading")) for id, one in rows.items()})
    raise SystemExit(1 if any(one.get("probability") is None for one in rows.values()) else 0)
