#!/usr/bin/env python3
"""A spare cluster reads the live cluster's sensors after a restore without --old-cluster-stopped, and nothing warns.

Promise: P64, and so the brief's third (docs/operating/backup.md: a spare that is restored without the flag "contacts
no sensor").

Steps:
  1. The live cluster is backed up. It then gains the gateway `g` with the sensor `d2`, and is backed up again.
  2. Restore the first backup on a spare, without the flag.
  3. Register `g` on the spare too, as a script that sets up both would. It has no sensors there.
  4. Restore the second backup on the spare, without the flag, and search.

Expected: the restore pauses `g`, as it does if the spare has no sensors yet, or it refuses.
Got: exit 0 and no word about `g`. The spare reads `d2` after 260 s, on a budget of its own beside the live cluster's.

Cause: CatalogRestore.restoreGateways pauses gateways that are already there only if the cluster has no sensor at all.

It showed in 2 of 2 runs.
With --control step 2 is left out. It takes about 6 minutes, since the first read after a restore waits 260 s.
"""

import sys
import time

from common import Lone, run

PLACE = {"kind": "bike-dock", "lat": 51.5, "lon": -0.12}

with Lone() as rig:
    rig.must("PUT", "/v1/sensors/d1", {**PLACE, "reads_per_hour": 0})
    run(rig, "backup", "monday.jsonl.gz")
    rig.start_gateway({"d2": 7})
    rig.must("PUT", "/v1/sensors/d2", {**PLACE, "gateway": "g"})
    run(rig, "backup", "tuesday.jsonl.gz")

    rig.start_anew()  # The live cluster is stopped only so that every later contact is the spare's.
    if "--control" not in sys.argv:
        run(rig, "restore", "monday.jsonl.gz")
    rig.add_gateway()
    time.sleep(5)
    rig.contacts.clear()
    print(rig.command("restore", "tuesday.jsonl.gz"))
    print(rig.must("GET", "/v1/gateways"))
    began = time.time()
    while time.time() - began < 300 and not rig.contacts:
        rig.call("GET", "/v1/search?kind=bike-dock&gte=5&confidence=1&mode=reliable&wait_ms=1000")
        time.sleep(3)
    print(f"After {time.time() - began:.0f} s the spare has contacted", list(rig.contacts) or "nothing")
    sys.exit(1 if rig.contacts else 0)
