#!/usr/bin/env python3
"""A gateway's replacement that keeps its id gives its sensors two budgets, beside a replaced cluster that runs again.

Promise: P3, and operating/backup.md, "If the old cluster starts again": it reads "through any gateway that still has
the old credentials. The new cluster keeps such a gateway paused." A variant of two-budgets-after-change-of-gateway.

Steps: a cluster is replaced. The machine of its gateway cannot be reached to get new credentials, so the operator
starts the gateway on another machine, changes its address and resumes it. The old cluster starts again, and both
clusters are asked for a dock for seven minutes.
Expected: no more contacts than one budget allows, which is 3 and one more for each 120 s.
Got: each cluster reads the dock every 130 s, which is 55 times an hour. `status` has no warning.
With --control the new machine has a new id, and the dock is given to that.

Cause: an answer from the *new* address counts as proof that the gateway has left the old cluster, and
SharedGateways.note then ends all doubt of it. StraySensors notes only a change of the gateway's id.
"""

import sys
import time

import successor
from common import Lone, run
from rig import BASE

DOCK = {"kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": 0.1}
SEARCH = "/v1/search?kind=bike-dock&gte=5&confidence=1&wait_ms=500"
ADDRESS = f"127.0.0.1:{BASE + 23}"
NAME = "h" if "--control" in sys.argv else "g"

with Lone() as rig:
    rig.start_gateway({"dock": 5})
    rig.must("PUT", "/v1/sensors/dock", DOCK)
    run(rig, "backup", "monday.jsonl.gz")
    rig.kill(1)

    successor.create(rig, [2])
    run(rig, "restore", "monday.jsonl.gz", "--old-cluster-stopped", server=2)
    options = "--measures-on-request", "--devices", "devices.csv", "--address", ADDRESS, *successor.CREDENTIALS
    rig._spawn("spare", "gateway", NAME, *options)
    time.sleep(8)
    rig.must("PUT", "/v1/gateways/" + NAME, {"address": ADDRESS, "reads_per_s": 50, "paused": False}, server=2)
    rig.must("PUT", "/v1/sensors/dock", {**DOCK, "gateway": NAME}, server=2)

    rig.start(1)
    began = time.time()
    while time.time() - began < 425:
        for server in 1, 2:
            rig.call("GET", SEARCH, server=server, headers={})
        time.sleep(2)

    times = [round(moment - began) for moment in rig.contacts["dock"]]
    print("Contacts at:", times, "Status:", rig.must("GET", "/v1/status", server=2)["problems"])
    if len(times) < 4:
        print("The set-up failed: the dock was hardly read")
        sys.exit(2)
    broken = len(times) > 3 + (times[-1] - times[0]) / 120
    print("BROKEN: the dock has two budgets" if broken else "Held")
    sys.exit(int(broken))
