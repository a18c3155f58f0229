#!/usr/bin/env python3
"""A routine import between a recovery and its restore erases the lost sensors' budgets, devices and marks, and both
exit with 0.

Promises: P62, P44 and P49, and so P32 and P106 (runbooks/missing-sensors.md: "If it exits with 0, every missing
sensor is back", and "A restored sensor is as it was at the backup").

Steps: a nightly import lists ids and places. The operator has given one sensor a share of 10 on a device whose other
sensor has 20, one a budget of 0, and marked one out of service. Back up, lose that shard, and recover. The import
runs, and then the restore.
Expected: the three are as in the backup, or one of the commands refuses.
Got: all three have 30 reads an hour, no device and no mark. The shared battery may then get 50 contacts an hour.

Cause: SensorWriter takes an id that is known to be missing for a new one, and fills in defaults. The restore then
passes over it, and Restores.end finds nothing missing.
How often: 2 of 2 runs. With --control the restore comes first.

Adapted set-up: the survivor is rescued into a new cluster. No restore exits with 0 there, so the sensors are checked whatever its code.
"""

from common import CONTROL, Cluster, verdict

CHOICES = {
    "shared": {"device": "post", "reads_per_hour": 10},
    "never": {"reads_per_hour": 0},
    "broken": {"out_of_service": True},
}

with Cluster(4) as rig:
    nightly = ["import", "list.csv", "--gateway", "g"]

    def prepare(kept, lost):
        rig.add_gateway()
        rig.write("list.csv", "id,lat,lon\n" + "".join(f"{id},51.5,0.1\n" for id in CHOICES))
        nightly.extend(["--kind", lost])
        rig.run(*nightly)
        for id, fields in CHOICES.items():
            rig.must("PATCH", "/v1/sensors/" + id, fields)
        rig.must(
            "PUT",
            "/v1/sensors/sibling",
            {"kind": kept, "gateway": "g", "lat": 51.5, "lon": 0.1, "device": "post", "reads_per_hour": 20},
        )
        rig.run(*nightly)
        rig.run("backup", "b.jsonl.gz")

    survivor = rig.lose_a_shard(prepare)
    if not CONTROL:
        print("The import:", *rig.command(*nightly, server=survivor))
    code, said = rig.command("restore", "b.jsonl.gz", "--old-cluster-stopped", server=survivor)
    print("The restore:", code, said)
    rig.run("restore", "--abandon", server=survivor)
    rig.command(*nightly, server=survivor)
    faults = []
    for id, fields in CHOICES.items():
        sensor = rig.must("GET", "/v1/sensors/" + id, server=survivor)
        if (got := {name: sensor.get(name) for name in fields}) != fields:
            faults.append(f"{id} had {fields}, and has {got}")
    verdict(faults)
