#!/usr/bin/env python3
"""A take-over stops halfway if over 20,000 of its sensors were imported first, behind another gateway.

Promises: operating/backup.md ("It is safe to run a restore again", and step 1 allows for imports before the restore).
*Arguable:* recovery.md states the limit of 20,000, but for sensors that must wait, and these need not. 0.5.0 finishes.

Steps: 21,000 docks are behind one gateway. The cluster is lost, and the gateway is restarted with the new credentials,
so that no other cluster can read through it. The docks are imported behind a new gateway, and the backup is
restored with --old-cluster-stopped, twice if need be.
Expected: it exits with 0. Got: "at most 20000 sensors can leave gateways that a restore has paused", both times. No
answer is complete meanwhile, and the backup's gateways stay paused, until the operator has resumed them by hand.
With --control there are 19,000 docks.

Cause: RestoredRow.hasAnotherGatewayHere makes each a stray, and the restore now resumes the gateways that answer only
after it has loaded the sensors. So StraySensors.MOST counts those whose gateway has already left the old cluster.
"""

import sys

from common import Lone, load, run

COUNT = 19_000 if "--control" in sys.argv else 21_000
DOCKS = [
    {"id": f"dock-{n}", "kind": "bike-dock", "lat": 51 + n // 200 / 500, "lon": n % 200 / 500} for n in range(COUNT)
]

with Lone() as rig:
    rig.start_gateway({"dock-0": 5})
    load(rig, "/v1/sensors", [{**dock, "gateway": "g"} for dock in DOCKS])
    run(rig, "backup", "monday.jsonl.gz")
    rig.start_anew()
    rig.must("PUT", "/v1/gateways/h", {"address": "127.0.0.1:18223", "reads_per_s": 50})
    load(rig, "/v1/sensors", [{**dock, "gateway": "h"} for dock in DOCKS])

    for _ in range(2):
        code, said = rig.command("restore", "monday.jsonl.gz", "--old-cluster-stopped")
        print(code, said)
        if code == 0:
            break
    print("Complete:", rig.must("GET", "/v1/search?kind=bike-dock&gte=5&mode=count")["complete"])
    print("Paused:", rig.must("GET", "/v1/gateways/g")["paused"])
    print("BROKEN: the restore does not finish" if code else "Held")
    sys.exit(int(code != 0))
