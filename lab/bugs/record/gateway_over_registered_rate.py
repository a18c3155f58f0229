#!/usr/bin/env python3
"""A gateway transmits several times its registered `reads_per_s`, once its sensors lie in many shards.

Promise: P76, "no gateway transmits over its reads_per_s" (docs/sensors/gateway.md: "`--reads-per-s` is how many
reads a second the devices' network can carry, and the cluster plans within it"; the gateway's own option is needed
only to go above 50).
Steps: no fault. Three servers, and the reference gateway as the manual starts it. Register the gateway at 2 reads a
second, with 800 sensors of the four built-in kinds, in 16 shards. Search each kind twice a second for 40 s. The
devices note each read.
Expected: at most 2 reads a second; this script allows 12 in any 5 s. Got: 16 in 1 s, 28 in 5 s and 86 in 30 s.
Cause: core.ledger.GatewayMeter. Each shard's leader has a bucket of its own, which always may hold one whole token
(`refill`) and lends more (`hasRoomToVerify`). It hears of the other shards' probes only afterwards, and `report`
forgives any debt beyond 3 s. So every shard gets its reads every few seconds, whatever the capacity, and the gateway
is never told the registered rate. --control leaves out the splits, and searches only one kind. Seen in every run.
"""

import random
import sys
import threading
import time

from rig import Rig

RATE, WINDOW_S = 2, 5
control = "--control" in sys.argv
kinds = ["bike-dock", "air-monitor", "river-gauge", "parking-bay"][: 1 if control else 4]
random.seed(1)
rows = [
    {
        "id": f"d{n}",
        "kind": kinds[n % len(kinds)],
        "gateway": "g",
        "lat": 51.5 + random.uniform(-0.02, 0.02),
        "lon": -0.12 + random.uniform(-0.03, 0.03),
    }
    for n in range(800)
]
with Rig(3) as rig:
    rig.start_gateway({row["id"]: 1 for row in rows})
    rig.add_gateway(reads_per_s=RATE)
    rig.must("POST", "/v1/sensors", rows)
    time.sleep(3)
    for count in [] if control else [4, 8]:
        rig.must("POST", "/v1/splits", {"count": count})
        time.sleep(4)
    shards = sum(group["sensors"] > 0 and group["holds"] in kinds for group in rig.must("GET", "/v1/status")["groups"])
    end = time.time() + 40

    def search(kind):
        while time.time() < end:
            rig.call("GET", f"/v1/search?kind={kind}&lat=51.5&lon=-0.12&radius=4km&gte=1")
            time.sleep(0.5)

    threads = [threading.Thread(target=search, args=[kind]) for kind in kinds]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    reads = sorted(at for times in list(rig.contacts.values()) for at in times)
if len(reads) < 10:
    print("The set-up failed: hardly any sensor was read")
    sys.exit(2)
most = {span: max(sum(first <= at < first + span for at in reads) for first in reads) for span in (1, WINDOW_S, 30)}
print(f"{shards} shards, registered at {RATE} a second. Most reads in so many seconds: {most}")
sys.exit(int(most[WINDOW_S] > RATE * WINDOW_S + RATE))
