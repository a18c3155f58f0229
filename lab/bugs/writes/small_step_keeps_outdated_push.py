#!/usr/bin/env python3
"""After a step back of 4 s, an emptied dock stays a sure match, though its push of 0 was acknowledged.

Promise: P108 (labels follow an acknowledged push) and P66. docs/reference/pushes.md does ask for a true clock at the
source, but also says that the order outlasts a step of the servers' clocks.

Steps: one server runs under libfaketime, 4 s ahead. The source shares that clock, as a bridge on the same machine
does. It pushes 12. The clock is put right, and 1.5 s later it pushes 0.

Expected: the dock is rejected or unchecked. Got: a predicted match at 0.9997, also after a repeat of the 0.

Cause: Misdating.undate spares every push at a small step, also one whose time is still ahead of the new clock.
The next push has an earlier time, and is dropped.

--control leaves the clock alone.
"""

import glob
import os
import time

from kit import CONTROL, need, push, register, row
from rig import Rig, until

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")


class Lone(Rig):
    def set_clock(self, seconds):
        with open(self.folder + "/offset.new", "w") as file:
            file.write(f"+{seconds}\n")
        os.replace(self.folder + "/offset.new", self.folder + "/offset")

    def create(self):
        self.set_clock(0 if CONTROL else 4)
        os.environ.update(
            LD_PRELOAD=LIBRARY,
            FAKETIME_TIMESTAMP_FILE=self.folder + "/offset",
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
            NO_FAKE_STAT="1",
        )
        self.start(1)
        del os.environ["LD_PRELOAD"]
        until(lambda: self.call("POST", "/v1/cluster")[0] in (200, 409), "the cluster")
        self.heal()


with Lone(1) as rig:
    register(rig, "dock", reads_per_hour=0)
    time.sleep(4)
    need(push(rig, "dock", 12, time.time() + (0 if CONTROL else 4))["created"], "the first push was not taken")
    rig.set_clock(0)
    time.sleep(1.5)
    emptied = time.time()
    need(not push(rig, "dock", 0, emptied)["refused"], "the second push was refused")
    time.sleep(10)
    push(rig, "dock", 0, emptied)
    print(dock := row(rig, "dock"))
    raise SystemExit(1 if dock["label"] == "predicted-match" else 0)
