#!/usr/bin/env python3
"""`restore --old-cluster-stopped` fails at every run in a cluster that holds the city's two million sensors, as a tested
spare does.

Promise: P64 and P150, at the size of P90. docs/operating/backup.md: a spare takes over by running the restore again
with that option, and a restore that fails is finished by running it again.

Steps, with no fault: a server with the heap that docs/operating/sizing.md asks for holds 2,000,000 sensors (SENSORS). A
backup of another cluster is restored with --old-cluster-stopped, and again if the command says so. To save ten
minutes, the sensors are imported, and the backup has only ten of them. It takes 4.5 GB and about five minutes.

Expected: exit 0. Got: "no server answered in time", exit 1, each time. Answers are incomplete meanwhile.

Cause: each such run makes the versions leap anew, so Restores.end has VersionLeap.raiseAll rewrite every sensor, 2,000
at a time, inside the one request that ends the restore. Operator waits 30 s for that request.

--control restores a backup of the same cluster, so that no version leaps.
"""

import os
import random
import time

from common import CONTROL, DOCK, Cluster, verdict

SENSORS = int(os.environ.get("SENSORS", 2_000_000))
NEARBY = "/v1/search?kind=bike-dock&gte=5&wait_ms=0&mode=count"

with Cluster(1, heap="3500m") as rig:
    rig.must("POST", "/v1/sensors", [{**DOCK, "id": f"d{n}"} for n in range(10)])
    rig.run("backup", "b.jsonl.gz")
    if not CONTROL:
        rig.start_anew()
    places = random.Random(1)
    rows = (f"d{n},{51 + places.random():.6f},{places.random():.6f},0\n" for n in range(10, SENSORS))
    rig.write("docks.csv", "id,lat,lon,reads_per_hour\n" + "".join(rows))
    rig.run("import", "docks.csv", "--kind", "bike-dock")
    rig.heal()
    faults = []
    for run in 1, 2:
        began = time.time()
        code, said = rig.command("restore", "b.jsonl.gz", "--old-cluster-stopped")
        complete = rig.call("GET", NEARBY)[1].get("complete")
        print(f"Run {run} exits with {code} after {time.time() - began:.0f} s. Complete: {complete}.", said)
        if code == 0:
            break
        faults.append(f"run {run} of the restore exits with {code}")
    verdict(faults)
