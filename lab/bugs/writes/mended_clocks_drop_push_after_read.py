#!/usr/bin/env python3
"""After the servers' clocks are put right by 4 s, a push that follows a read is acknowledged and dropped, and the empty
dock stays a verified match.

Promise: P108, P109 (a different value ends a verification). docs/reference/pushes.md: "The order outlasts ... a step
of the servers' clocks". The known issues excuse clocks that are up to 2 s off, and a step forward.

Steps: three servers run 4 s ahead, and are put right. 15 s later, with every clock true, a dock is read and verified.
Half a second after that answer it pushes 0, with its true time. STEP=60 LATER=30 shows that the window is the step,
less 2 s.

Expected: it stops matching, or is at least unchecked. Got: `unchanged: 1`. It stays verified, and then predicted, also
after a repeat of the push.

Cause: the servers keep their old time for 15 minutes, and go on dating reads by it. They have seen the step, but
ServerClock.error compares them only with each other, and not with the wall clock. So ReadingOrder.compare allows 2 s,
and takes the push for surely earlier.

--control starts with true clocks.
"""

import glob
import os
import time

from kit import CONTROL, need, push, register, row
from rig import Rig, until

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")


class Stepped(Rig):
    def set_clocks(self, seconds):
        with open(self.folder + "/offset.new", "w") as file:
            file.write(f"{seconds:+}\n")
        os.replace(self.folder + "/offset.new", self.folder + "/offset")

    def start(self, n, *more):
        if not os.path.exists(self.folder + "/offset"):
            self.set_clocks(AT_FIRST)
        os.environ.update(
            LD_PRELOAD=LIBRARY,
            FAKETIME_TIMESTAMP_FILE=self.folder + "/offset",
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
            NO_FAKE_STAT="1",
        )
        super().start(n, *more)
        del os.environ["LD_PRELOAD"]


AT_FIRST = 0 if CONTROL else float(os.environ.get("STEP", 4))

with Stepped(3, "300m") as rig:
    rig.start_gateway({"dock": 12})
    time.sleep(4)
    rig.set_clocks(0)
    time.sleep(15)
    register(rig, "dock", gateway="g", reads_per_hour=1)
    until(lambda: row(rig, "dock", "gte=5&confidence=1")["label"] == "verified-match", "a verified match", 30)
    time.sleep(float(os.environ.get("LATER", 0.5)))
    rig.values["dock"], taken = 0, time.time()
    print(f"It pushes 0, {taken - rig.contacts['dock'][-1]:.2f} s after its read:", push(rig, "dock", 0, taken))
    print("At once:", row(rig, "dock"))
    time.sleep(18)
    push(rig, "dock", 0, taken)
    print("18 s later, after a repeat:", later := row(rig, "dock"))
    print("Health:", rig.must("GET", "/v1/status")["health"])
    raise SystemExit(1 if later["label"].endswith("match") else 0)
