#!/usr/bin/env python3
"""Three slow clocks of seven still win while two other servers are down: true pushes are refused, and evidence is lost or too young.

Promises: P66 (docs/operating/runbooks/wrong-clock.md: "a minority of wrong clocks does no harm"), P115, P126 and P23.

Steps: three of seven servers, such as one zone, are 120 s behind, and rightly go by the time of the other four. Two of those die.
For 90 s, each server is asked for the ages of pushed readings, and is sent a push with the true time.

Expected, as with --control, where only one dies: the confirmed time stands, since the silent servers could still give it a majority.
Got: the three go back to their own time one by one, while the two keep the true one.

Cause: time.Witnesses.ask asks all servers only if one of four that it has drawn differs. Silent ones do not differ. It draws again
at each round, until it has the two wrong and the two dead ones. Agreement.isMost then confirms the wrong time, as 3 of 5.
"""

import glob
import os
import time

from common import CONTROL, DOCK, Cluster, give_up, stamp, verdict

KINDS = ("bike-dock", "parking-bay", "air-monitor", "river-gauge")
WRONG, OFFSET, DEAD = (5, 6, 7), "-120", (1,) if CONTROL else (1, 2)
LIBRARIES = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or give_up("it needs libfaketime")


class Skewed(Cluster):
    def start(self, n, *more):
        if n in WRONG:
            os.environ.update(
                LD_PRELOAD=LIBRARIES[0],
                FAKETIME=OFFSET,
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
            )
        super().start(n, "--directory-partitions", "2", *more)
        os.environ.pop("LD_PRELOAD", None)


with Skewed(7) as rig:
    rig.full_copies()
    rig.must("POST", "/v1/sensors", [{**DOCK, "id": kind, "kind": kind} for kind in KINDS] + [{**DOCK, "id": "new"}])
    time.sleep(5)
    taken = time.time() - 200
    for kind in KINDS:
        rig.push(kind, 1, taken)

    def look():
        for n in range(3, 8):
            line = {"id": "new", "value": 3, "taken_at": stamp()}
            for refused in rig.call("POST", "/v1/readings", [line], server=n, timeout=5)[1].get("refused", ()):
                yield (n, "push"), f"s{n} refuses a true push: {refused['detail']}"
            for kind in KINDS:
                age = time.time() - taken
                row = (rig.rows(n, f"/v1/search?kind={kind}&gte=0&wait_ms=0&reject_below=0") or {}).get(kind)
                if row and row.get("reason") == "no-model":
                    yield kind, f"{kind} has lost its evidence"
                elif row and row.get("age_s") is not None and row["age_s"] < age - 10:
                    yield (n, "age"), f"s{n} gives age_s {row['age_s']} after {age:.0f} s"

    if faults := dict(look()):
        verdict([f"with all seven running, {fault}" for fault in faults.values()])
    rig.kill(*DEAD)
    died = time.time()
    while time.time() < died + 90 and len(faults) < 7:
        time.sleep(3)
        for key, fault in look():
            faults.setdefault(key, f"{time.time() - died:.0f} s after the deaths, {fault}")
    verdict(list(faults.values()))
