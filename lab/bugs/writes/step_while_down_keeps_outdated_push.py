#!/usr/bin/env python3
"""If a lone server's clock steps back by 4 s while it is down, an emptied dock stays a sure match after its push of 0.

Promise: P108. docs/operating/runbooks/wrong-clock.md: "A push from around the step that differs from the last, and seems
up to 5 s earlier, leaves its sensor `unchecked`."

Steps: one server runs under libfaketime, 4 s ahead. The source shares that clock, as a bridge on the same machine does. It
pushes 12. The server is stopped and the clock put right. 1.5 s later the dock empties. The server is started after 15 s,
and the source's push of 0 gets through.

Expected: the dock is rejected or unchecked. Got: the push is acknowledged, and the dock is a predicted match.

Cause: since b91c62be a small step that is found at the start spares pushes. Pushes.stepMayHideOrder looks for the last push
within 10 s of undatedAt, which is then the time of the restart, and not of the step.

--control leaves the clock alone.
"""

import glob
import os
import time

from kit import CONTROL, need, push, register, row
from rig import Rig, until

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")
AHEAD = 0 if CONTROL else 4


class Lone(Rig):
    def set_clock(self, seconds):
        with open(self.folder + "/offset.new", "w") as file:
            file.write(f"+{seconds}\n")
        os.replace(self.folder + "/offset.new", self.folder + "/offset")

    def start(self, n):
        if not os.path.exists(self.folder + "/offset"):
            self.set_clock(AHEAD)
        os.environ.update(
            LD_PRELOAD=LIBRARY,
            FAKETIME_TIMESTAMP_FILE=self.folder + "/offset",
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
            NO_FAKE_STAT="1",
        )
        super().start(n)
        del os.environ["LD_PRELOAD"]

    def create(self):
        self.start(1)
        until(lambda: self.call("POST", "/v1/cluster")[0] in (200, 409), "the cluster")
        self.heal()


with Lone(1) as rig:
    register(rig, "dock", reads_per_hour=0)
    time.sleep(4)
    need(push(rig, "dock", 12, time.time() + AHEAD)["created"], "the first push was not taken")
    rig.kill(1)
    rig.set_clock(0)
    time.sleep(1.5)
    emptied = time.time()
    time.sleep(15)
    rig.start(1)
    rig.heal()
    time.sleep(3)
    print(push(rig, "dock", 0, emptied))
    time.sleep(3)
    print(dock := row(rig, "dock"))
    raise SystemExit(1 if dock["label"] == "predicted-match" else 0)
