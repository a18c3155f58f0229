#!/usr/bin/env python3
"""While unnamed sensors are missing, the retry of a saved removal gets a 409, which says that nothing changed.

Promise: P123 (a retry with the same ticket and content gets a 200), P43 (a write is safe to repeat), P86 (in the Java
client any code but UNAVAILABLE means that nothing changed) and P62 (elsewhere writes go on). A regression from 0.3.0.

Steps:
  1. Four servers, with replicas=3 and metadata_replicas=3. Lose three, with one kind's shard and some partitions of the
     directory, and recover.
  2. Remove a sensor of an intact shard, with a ticket. Send the same request again, as if its reply had been lost.

Expected: a 200 both times, and then a 404 for the id.
Got: a 200, and then a 409, "may be missing since a recovery", for the retry and for a look-up.

Cause: MissingSensors.mayBeLost holds for row.getEpoch() <= versionFloor + 1, and the first change to a surviving sensor
gets just that epoch. SensorWriter.allowed also refuses the plan before Call.judge has seen the row's own ticket.

With --control the loss is abandoned first.
"""

import sys
import time

from common import give_up, load, recover_on, run
from rig import Rig, until

KINDS = ["bike-dock", "air-monitor", "river-gauge", "parking-bay"]

with Rig(4, "300m") as rig:

    def placed():
        groups = rig.heal()["groups"]
        for n in rig.servers if all(len(group["members"]) == 3 for group in groups) else []:
            held = {group["holds"] for group in groups if f"s{n}" in group["members"]}
            lacked = {group["holds"] for group in groups if f"s{n}" not in group["members"]}
            if "map" in held and "directory" in lacked and held & set(KINDS) and lacked & set(KINDS):
                return n, min(held & set(KINDS))
        return None

    rig.must("PATCH", "/v1/settings", {"replicas": 3, "metadata_replicas": 3})
    place = {"lat": 51.5, "lon": -0.12, "reads_per_hour": 0}
    load(rig, "/v1/sensors", [{"id": f"{kind}{n}", "kind": kind, **place} for kind in KINDS for n in range(10)])
    until(placed, "three copies")
    time.sleep(8)
    survivor, intact = until(placed, "three copies")
    rig.kill(*(n for n in rig.servers if n != survivor))
    if "whole shards" not in recover_on(rig, survivor):
        give_up("the recovery named every lost sensor")
    if "--control" in sys.argv:
        run(rig, "restore", "--abandon", server=survivor)

    replies = []
    for n in range(10):
        ticket = rig.must("POST", "/v1/tickets", server=survivor)["ticket"]
        headers = {"Authorization": "Bearer " + rig.token, "Harbinger-Ticket": ticket}
        path = f"/v1/sensors/{intact}{n}"
        rig.must("DELETE", path, server=survivor, headers=headers)
        retry = rig.call("DELETE", path, server=survivor, headers=headers)[0]
        replies.append((retry, rig.call("GET", path, server=survivor)[0]))
    print("The retry of each removal, and a look-up after it, got:", replies)
    sys.exit(0 if set(replies) == {(200, 404)} else 1)
