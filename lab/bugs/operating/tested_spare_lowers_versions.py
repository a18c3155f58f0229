#!/usr/bin/env python3
"""Sensors' versions fall when a spare takes over, if it had tested the same backup before another cluster restored it.

Promise: P44 (`version` only rises; docs/reference/recovery.md, "Versions": with true clocks also in a second cluster).

Steps, all from docs/operating/backup.md:
  1. Back up, and test the backup on a spare.
  2. The cluster is lost. Replace it with a new one, and restore the backup there.
  3. That one is lost too. The spare takes over: run its restore again, with --old-cluster-stopped.

Expected: `version` and `seq` are above those of step 2. Got: `seq` is, and `version` is lower by millions.

Cause: Recoveries.leapPastVersion leaps only if the backup's highest version is above the floor, so the take-over keeps
the floor of the day of the test. A forced recovery in place of step 2 should do the same, since it leaps to the clock.

With --control the spare stays empty until it takes over.
"""

import sys

from common import Lone, load, run, stamp


def numbers(rig):
    sensor = rig.must("GET", "/v1/sensors/d1")
    return sensor["version"], sensor["reading"]["seq"]


with Lone() as live:
    live.must("PUT", "/v1/sensors/d1", {"kind": "bike-dock", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0})
    load(live, "/v1/readings", [{"id": "d1", "value": 3, "taken_at": stamp()}])
    backup = live.folder + "/b.jsonl.gz"
    run(live, "backup", backup)
    live.kill(1)  # The rigs share their ports, so they take turns.
    with Lone() as spare:
        if "--control" not in sys.argv:
            run(spare, "restore", backup)
        spare.kill(1)
        live.start_anew()
        run(live, "restore", backup, "--old-cluster-stopped")
        live.must("PATCH", "/v1/sensors/d1", {"name": "Quay"})
        before = numbers(live)
        live.kill(1)
        spare.restart()
        run(spare, "restore", backup, "--old-cluster-stopped")
        after = numbers(spare)
        print(f"(version, seq) was {before}, and is {after} after the take-over")
        sys.exit(0 if all(new >= old for old, new in zip(before, after)) else 1)
