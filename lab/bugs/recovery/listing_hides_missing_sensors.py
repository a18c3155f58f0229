#!/usr/bin/env python3
"""While sensors are known to be missing, `GET /v1/sensors` lists the rest as if they were all.

Promises: P46 and P62 (docs/reference/guarantees.md, runbooks/missing-sensors.md: the cluster calls no answer
complete while it lacks sensors). `export`, `backup` and the OGC layers refuse at that time.

Steps: lose a whole shard, and recover. Read every page of the listing.
Expected: a refusal, or a mark. With --control the backup is restored first.
Got: plain 200s without the lost sensor. Its look-up gets a 404, "no sensor has the id", while `status` names it as
missing.

Cause: only the commands ask Wholeness.require. SensorRoutes does not look at `restoring`.
How often: 2 of 2 runs.
"""

import urllib.parse

from common import CONTROL, DOCK, Cluster, verdict


def listing(rig, server):
    """The ids on all pages, or None if a page is refused or says that it is incomplete."""
    ids, cursor = [], ""
    while True:
        status, page = rig.call("GET", "/v1/sensors?limit=1000" + cursor, server=server)
        if status != 200 or page.get("complete") is False:
            return None
        ids += [sensor["id"] for sensor in page["sensors"]]
        if not page.get("next_cursor"):
            return sorted(ids)
        cursor = "&cursor=" + urllib.parse.quote(page["next_cursor"])


with Cluster(4) as rig:

    def prepare(kept, lost):
        rig.must("POST", "/v1/sensors", [{**DOCK, "id": "kept", "kind": kept}, {**DOCK, "id": "lost", "kind": lost}])
        rig.run("backup", "b.jsonl.gz")

    survivor = rig.lose_a_shard(prepare)
    if CONTROL:
        rig.command("restore", "b.jsonl.gz", server=survivor)
        rig.run("restore", "--abandon", server=survivor)
    print("`export` exits with", rig.command("export", server=survivor)[0])
    faults = []
    if (ids := listing(rig, survivor)) not in (None, ["kept", "lost"]):
        faults.append(f"every page of GET /v1/sensors is a plain 200, and they list only {ids}")
    print("An app's look-up:", *rig.call("GET", "/v1/sensors/lost", server=survivor, headers={}))
    verdict(faults)
