#!/usr/bin/env python3
"""While one server of three is 1.5 s ahead, a push that follows a read is acknowledged and dropped, and the empty dock
stays a verified match.

Promise: P108, P109 (a different value ends a verification) and P66. docs/operating/runbooks/wrong-clock.md: "a minority
of wrong clocks does no harm". docs/reference/pushes.md asks only that the source's clock is true.

Steps: s1 runs 1.5 s ahead, which the cluster tolerates and does not report. A sensor in a shard that it leads is read,
and verified. Half a second after that answer the sensor pushes 0, dated by a true clock.

Expected: it stops matching, or is at least unchecked. Got: `unchanged: 1`. It stays verified, and then predicted.

Cause: ReadingOrder.compare sets a read's interval, by the leader's clock, against `taken_at` with no allowance for the
2 s by which that clock may be off, so the push counts as surely earlier.

--control gives s1 a true clock.
"""

import glob
import os
import time

from kit import CONTROL, need, push, register, row
from rig import Rig, until

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")
VALUES = {"bike-dock": 12, "air-monitor": 40, "river-gauge": 3, "parking-bay": 1}


class OneFast(Rig):
    def start(self, n, *more):
        if n == 1 and not CONTROL:
            os.environ.update(
                LD_PRELOAD=LIBRARY,
                FAKETIME="+1.5",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
                NO_FAKE_STAT="1",
            )
        super().start(n, *more)
        os.environ.pop("LD_PRELOAD", None)


with OneFast(3, "300m") as rig:

    def led_by_s1():
        leaders = {group["holds"]: group["leader"] for group in rig.heal()["groups"]}
        return next((kind for kind in VALUES if leaders.get(kind) == "s1"), None)

    def look(query="wait_ms=0"):
        return row(rig, "one", "gte=1&" + query, kind, server=2)

    rig.start_gateway({"one": 0})
    time.sleep(10)
    kind = until(led_by_s1, "a shard that s1 leads", 60)
    rig.values["one"] = VALUES[kind]
    register(rig, "one", kind, gateway="g", reads_per_hour=1)
    until(lambda: look("confidence=1")["label"] == "verified-match", "a verified match", 30)
    time.sleep(0.5)
    rig.values["one"], taken = 0, time.time()
    print(
        f"A {kind} pushes 0, {taken - rig.contacts['one'][-1]:.2f} s after its read:",
        push(rig, "one", 0, taken, server=2),
    )
    print("At once:", look())
    time.sleep(18)
    print("18 s later:", later := look())
    print("Health:", rig.must("GET", "/v1/status")["health"])
    raise SystemExit(1 if later["label"].endswith("match") else 0)
