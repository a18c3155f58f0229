#!/usr/bin/env python3
"""A lone server that restarts after a step back of 4 s drops the dates of all pushes, even of those made since the step.

Promise: P108, and docs/operating/runbooks/wrong-clock.md: "A step back of up to 5 s leaves pushes their dates".

Steps: one server runs under libfaketime, 4 s ahead. A dock pushes, the clock is put right, and another dock pushes.
Both match. The server is restarted, which the runbook names as the way to make it follow the mended clock.

Expected: both still match. Got: both are unchecked, with no probability.

Cause: ServerClock.judge counts `setBackAlone` as a great loss (lostMuchNanos), whatever the size of the step.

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

    def labels():
        print(found := {row(rig, id)["label"] for id in ("before", "since")})
        return found

    register(rig, "before", reads_per_hour=0)
    register(rig, "since", reads_per_hour=0)
    push(rig, "before", 12)
    time.sleep(4)
    rig.set_clock(0)
    time.sleep(12)
    push(rig, "since", 12)
    need(labels() == {"predicted-match"}, "the step itself cost a push its date")
    rig.kill(1)
    rig.start(1)
    rig.heal()
    time.sleep(8)
    raise SystemExit(0 if labels() == {"predicted-match"} else 1)
