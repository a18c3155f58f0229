#!/usr/bin/env python3
"""After a restore, the repeat of an earlier push replaces the later reading, if the device's clock is a little ahead.

Promise: P125 and P108 (docs/reference/pushes.md: a push never replaces a later reading, and is safe to repeat in any
order; a `taken_at` may be up to 5 s ahead).

Steps:
  1. A dock whose clock is 3 s ahead pushes 20, and a second later 0. A repeat of the 20 changes nothing.
  2. Back up. The cluster is lost, and replaced from the backup.
  3. Repeat the 20.

Expected: `unchanged`, and the reading 0.
Got: `created`, and the reading 20 with a higher `seq`. The empty dock is a predicted match.

Cause: such a push is dated by its arrival, and only Pushed.last_ms keeps the `taken_at` by which Pushes.apply knows
a repeat. A backup does not have that (SensorState, BackedUp.intent).

It showed in 2 of 2 runs.
With --control the server is restarted on its own folder, and the backup is restored there.
"""

import sys
import time

from common import Lone, give_up, load, run, stamp

with Lone() as rig:

    def shown():
        return rig.must("GET", "/v1/sensors/d1")["reading"]

    rig.must("PUT", "/v1/sensors/d1", {"kind": "bike-dock", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0})
    load(rig, "/v1/readings", [{"id": "d1", "value": 20, "taken_at": stamp(time.time() - 60)}])
    earlier = [{"id": "d1", "value": 20, "taken_at": stamp(time.time() + 3)}]
    load(rig, "/v1/readings", earlier)
    time.sleep(1)
    load(rig, "/v1/readings", [{"id": "d1", "value": 0, "taken_at": stamp(time.time() + 3)}])
    load(rig, "/v1/readings", earlier)
    if shown()["value"] != 0:
        give_up("the repeat won even before the backup")
    run(rig, "backup", "b.jsonl.gz")
    if "--control" in sys.argv:
        rig.restart()
    else:
        rig.start_anew()
    run(rig, "restore", "b.jsonl.gz", "--old-cluster-stopped")
    print("Restored:", shown())
    print("The repeat:", rig.call("POST", "/v1/readings", earlier))
    print("Then:", shown(), rig.must("GET", "/v1/search?kind=bike-dock&gte=1&mode=reliable&wait_ms=0")["counts"])
    sys.exit(0 if shown()["value"] == 0 else 1)
