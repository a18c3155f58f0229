#!/usr/bin/env python3
"""After a lone server's clock steps back 3 s, an old push replaces a later read, and newer pushes are acknowledged
and lost.

Promise: P125 and P108 (docs/reference/pushes.md), with docs/reference/guarantees.md (wall clocks never affect a
promise).

Steps: one server runs under libfaketime, 3 s ahead, and its clock is then put right, as by NTP. There are three docks.
- `late` was read as 0 before the step. After it, a delayed push of 12 from ten minutes before that read arrives.
- `mended` pushed "out of service" ten minutes before the step. 12 s after it, it pushes 12, taken now.
- `waiting` pushes 12 just before the step, while a read of it is open at a stalled gateway.

Expected: `late` keeps its 0, and the other two show 12.
Got: `late` shows the older 12 under a higher `seq`. `mended` gets `unchanged: 1`, and stays out of service with no
reading. The acknowledged push of `waiting` is never shown, and a repeat of it is dropped as known.

Cause: Misdating.undate. After it Observations.readingMillis is 0, so any push counts as the latest.
ShardState.unvouch makes the time of an "out of service" unknown, with no upper bound, so
Observations.yieldsToOutOfService drops the next value. ShardState.keepOnlyHabits forgets a waiting push, while
UplinkSchedules still has its time.

How often: all three in every run. --control leaves the clock alone. Set LIBFAKETIME if libfaketimeMT.so.1 is not
under /usr/lib.
"""

import glob
import os
import time

from kit import CONTROL, cause_read, need, push, register, start_slow_gateway
from rig import Rig, until

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")


class Lone(Rig):
    def set_clock(self, seconds):
        with open(self.folder + "/offset.new", "w") as file:
            file.write(f"+{seconds}\n")
        os.replace(self.folder + "/offset.new", self.folder + "/offset")

    def create(self):
        self.set_clock(0 if CONTROL else 3)
        faked = {
            "LD_PRELOAD": LIBRARY,
            "FAKETIME_TIMESTAMP_FILE": self.folder + "/offset",
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        os.environ.update(faked)
        self.start(1)
        for name in faked:
            del os.environ[name]
        until(lambda: self.call("POST", "/v1/cluster")[0] in (200, 409), "the cluster")
        self.heal()


with Lone(1) as rig:

    def reading(id):
        return rig.must("GET", "/v1/sensors/" + id)["reading"] or {}

    start_slow_gateway(rig, {"late": 0, "waiting": 12})
    register(rig, "late", gateway="g", reads_per_hour=4)
    cause_read(rig, "late")
    print("late was read:", until(lambda: reading("late"), "the reading", 20))
    register(rig, "mended", reads_per_hour=0)
    need(push(rig, "mended", None, time.time() - 600)["created"] == 1)
    rig.up["waiting"] = 2
    register(rig, "waiting", gateway="g", reads_per_hour=4)
    cause_read(rig, "waiting")
    rig.signal("g", "STOP")
    need(push(rig, "waiting", 12, taken := time.time())["created"] == 1)
    rig.set_clock(0)
    time.sleep(12)
    print("late:", push(rig, "late", 12, time.time() - 600))
    print("mended:", push(rig, "mended", 12))
    print("waiting, again:", push(rig, "waiting", 12, taken))
    time.sleep(18)
    wrong = 0
    for id, value in {"late": 0, "mended": 12, "waiting": 12}.items():
        print(f"{id}: its newest value is {value}, and its reading is {reading(id)}")
        wrong += reading(id).get("value") != value
    print(wrong, "of 3 are wrong")
    raise SystemExit(1 if wrong else 0)
