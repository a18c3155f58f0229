#!/usr/bin/env python3
"""A recovery names a removed sensor as missing, so a backup that covers the whole loss cannot make answers complete.

Promise: P62 (docs/operating/runbooks/missing-sensors.md: answers are complete again once a backup covers the loss),
and P55.

Steps:   1. Four servers, with replicas=3 and metadata_replicas=3. Register 100 sensors, give them another kind, and
remove them.   2. Register `kept`, and back up. Nothing changes after that.   3. Lose three servers, with the second
kind's shard and some partitions of the directory. Recover, and restore the backup.

Expected: exit 0, and complete answers, since the cluster is exactly as it was.
Got: exit 1, "These sensors are still missing", with ids that were removed before the backup. Every answer stays
incomplete until `restore --abandon`, and the advice is to import the removed sensors again.

Cause: the first shard keeps a fence that says that the sensor moved on. With its row and its last shard gone,
Verdict.on calls it MISSING, and Restores.end does not let the backup's mark cover sensors that have a name.

It showed in 2 of 2 runs. Adapted set-up: seven servers, so that the metadata keeps its majority. Metadata that was
forced cannot vouch for any backup, as restore_claims_to_cover_later_sensor.py shows. With --control the 100 are
registered with the second kind from the start.
"""

import sys
import itertools
import time

from common import load, run
from rig import Rig, until

KINDS = ["bike-dock", "air-monitor", "river-gauge", "parking-bay"]


def sensor(id, kind):
    return {"id": id, "kind": kind, "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}


with Rig(7, "300m") as rig:

    def placed():
        groups = rig.heal()["groups"]
        members = {group["holds"]: set(group["members"]) for group in groups}
        partitions = [set(group["members"]) for group in groups if group["holds"] == "directory"]
        for second, partition in itertools.product(KINDS, partitions):
            lost = members[second] | partition
            first = [kind for kind in KINDS if members[kind] - lost]
            if first and 2 * len(members["map"] - lost) > len(members["map"]):
                return lost, first[0], second
        return None

    rig.must("PATCH", "/v1/settings", {"replicas": 3, "metadata_replicas": 3})
    until(placed, "three copies", 60)
    time.sleep(8)
    lost, first, second = until(placed, "three copies", 60)
    survivor = next(n for n in rig.servers if f"s{n}" not in lost)
    ids = [f"gone{n}" for n in range(100)]
    for kind in [second] if "--control" in sys.argv else [first, second]:
        load(rig, "/v1/sensors", [sensor(id, kind) for id in ids])
    for id in ids:
        rig.must("DELETE", "/v1/sensors/" + id)
    load(rig, "/v1/sensors", [sensor("kept", second)])
    run(rig, "backup", "b.jsonl.gz")
    time.sleep(2)

    rig.kill(*(n for n in rig.servers if f"s{n}" in lost))
    print(run(rig, "servers", "recover", "--lost", ",".join(lost), server=survivor))
    code, said = rig.command("restore", "b.jsonl.gz", server=survivor)
    time.sleep(2)
    answer = rig.must("GET", f"/v1/search?kind={second}&gte=1&mode=reliable&wait_ms=0", server=survivor)
    print(f"restore exited with {code}: {said}\ncomplete: {answer['complete']}")
    sys.exit(0 if code == 0 and answer["complete"] else 1)
