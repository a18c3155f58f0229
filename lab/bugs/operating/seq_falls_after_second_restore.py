#!/usr/bin/env python3
"""`seq` falls after a restore, with true clocks, if the lost cluster had resumed its gateways one at a time.

Promise: P5, the brief's fifth, and P64 (docs/reference/recovery.md: after a restore, readings are numbered above any
that the old cluster can have reached; a second restore relies only on its wall clock being later).

Steps:
  1. Back up a cluster with 40 gateways. Lose it, and restore the backup into a new one. Its gateways are paused.
  2. Resume them one at a time. A search shows a sensor's `seq`.
  3. Lose that cluster too, and restore the same backup into a third, with --old-cluster-stopped. Search again.

Expected: a higher `seq`.
Got: one that is lower by about 600 million, also for a new reading.

Cause: Recoveries.seqFloorAbove takes the greater of the old floor plus 2^24 and the wall clock in microseconds, and
relies on the clock to be above any history that it does not know. But 2^24 microseconds are 16.8 s, and each resumed
gateway (GatewayWriter.write, Restores.distrustAgain), each run of `restore` and each round of a recovery adds that
much. So the floor runs ahead of the clock: by 11 minutes here, and by nearly two hours with the brief's 400
gateways.

It showed in 2 of 2 runs.
With --control the gateways are resumed in one request.
"""

import sys
import time

from common import Lone, load, run, stamp

control = "--control" in sys.argv
# They have no address, since one that has is resumed only if it answers.
gateways = [{"id": f"g{n}", "paused": False} for n in range(40)]

with Lone() as rig:

    def push_and_search(value):
        load(rig, "/v1/readings", [{"id": "d1", "value": value, "taken_at": stamp()}])
        answer = rig.must("GET", "/v1/search?kind=bike-dock&gte=1&mode=reliable&wait_ms=0")
        print("complete:", answer["complete"], answer["candidates"][0]["reading"])
        return answer["candidates"][0]["reading"]["seq"]

    load(rig, "/v1/gateways", gateways)
    rig.must("PUT", "/v1/sensors/d1", {"kind": "bike-dock", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0})
    seen = [push_and_search(7)]
    run(rig, "backup", "b.jsonl.gz")

    rig.start_anew()
    run(rig, "restore", "b.jsonl.gz")
    if control:
        load(rig, "/v1/gateways", gateways)
    else:
        for gateway in gateways:
            rig.must("PATCH", "/v1/gateways/" + gateway["id"], {"paused": False})
    seen.append(push_and_search(8))
    time.sleep(20)

    rig.start_anew()
    run(rig, "restore", "b.jsonl.gz", "--old-cluster-stopped")
    seen.append(push_and_search(9))
    print("seq rose" if seen == sorted(seen) else f"seq FELL by {seen[1] - seen[2]:,}")
    sys.exit(0 if seen == sorted(seen) else 1)
