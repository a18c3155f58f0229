#!/usr/bin/env python3
"""A step back of 3 s in a lone server's clock throws away the acknowledged pushes of sensors that cannot be read, and
repeating those pushes does not bring them back.

Promise: P108 (an acknowledged push survives, is safe to repeat, and labels follow it) and P25.

Steps: one server runs under libfaketime, 3 s ahead. Three docks with no budget push 12, 0 and "out of service", taken
two minutes ago by a true clock. The server's clock is put right, as by NTP. The source then repeats its pushes.

Expected: a match and two rejections, since no wrong clock dated anything.
Got: all three are unchecked, also after the repeat, which is acknowledged as `unchanged`. They stay
so until each has a new value, which for a sensor that pushes on change may take hours.

Cause: Misdating.undate drops every date, also one that a source gave and that is minutes before the step.
Pushes.takeRepeat revives only a push that is still dated.

--control leaves the clock alone.
"""

import glob
import os
import time

from kit import CONTROL, need, push, register, row
from rig import Rig, until

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")
DOCKS = {"full": 12, "empty": 0, "broken": None}


class Lone(Rig):
    def set_clock(self, seconds):
        with open(self.folder + "/offset.new", "w") as file:
            file.write(f"+{seconds}\n")
        os.replace(self.folder + "/offset.new", self.folder + "/offset")

    def create(self):
        self.set_clock(0 if CONTROL else 3)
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

    def blind(when):
        rows = {id: row(rig, id) for id in DOCKS}
        print(when, {id: (one["label"], one.get("probability")) for id, one in rows.items()})
        return [id for id, one in rows.items() if one.get("probability") is None]

    taken = time.time() - 120
    for id, value in DOCKS.items():
        register(rig, id, reads_per_hour=0)
        push(rig, id, value, taken)
    time.sleep(4)
    need(not blind("Before the step:"), "the pushes were not taken")
    rig.set_clock(0)
    time.sleep(15)
    blind("After it:")
    print([push(rig, id, value, taken) for id, value in DOCKS.items()])
    time.sleep(3)
    raise SystemExit(1 if blind("After the repeat:") else 0)
