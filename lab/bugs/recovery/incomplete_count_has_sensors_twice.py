#!/usr/bin/env python3
"""With no recovery, an incomplete count has moved sensors twice, and is higher than the number of sensors.

Promise: P15 (docs/reference/guarantees.md lets a count include sensors that have left a shard only during a forced
recovery).

Steps: five servers with replicas=3, and 800 sensors in eight shards. While one server is paused, all sensors move
into one shard. The other two servers of a shard that they have left are killed, and the paused one goes on.
Expected: at most 800, as the listing gives, and as with --control, which pauses no server.
Got: `in_scope` is 900 for as long as the two are down. The answer does say `complete: false`.

Cause: a count adds the stale replica's part to the current ones. Only a listing lets its stale rows give way.
How often: 2 of 2 runs.
"""

import time

from common import CONTROL, DOCK, Cluster, give_up, verdict
from rig import until

SENSORS = 800
ALL = "/v1/search?kind=bike-dock&gte=5&wait_ms=0&bbox=-1,51,2,52"


def shards(rig, server=1):
    return [group for group in rig.status(server).get("groups", []) if group["holds"] == "bike-dock"]


with Cluster(5) as rig:
    rig.must("PATCH", "/v1/settings", {"replicas": 3, "shard_sensors": 100})
    rig.must("POST", "/v1/sensors", [{**DOCK, "id": f"d{i}", "lon": i / SENSORS} for i in range(SENSORS)])
    until(
        lambda: len(found := shards(rig)) >= 6 and all(len(shard["members"]) == 3 for shard in found),
        "shards with three copies",
    )
    time.sleep(5)
    rig.heal()
    before = shards(rig)
    rig.must("PUT", "/v1/sensors/marker", {**DOCK, "lon": 0})
    sizes = {shard["id"]: shard["sensors"] for shard in before}
    target = until(
        lambda: next((shard for shard in shards(rig) if shard["sensors"] == sizes.get(shard["id"], -9) + 1), None),
        "the target",
    )
    rig.must("DELETE", "/v1/sensors/marker")
    choices = [
        (int(behind[1:]), [int(name[1:]) for name in shard["members"] if name != behind])
        for shard in before
        if shard["sensors"]
        for behind in shard["members"]
        if len((set(shard["members"]) - {behind}) & set(target["members"])) <= 1
    ]
    if not choices:
        give_up("every shard has the same servers")
    behind, others = choices[0]
    server = next(n for n in rig.servers if n != behind and n not in others)

    if not CONTROL:
        rig.signal(behind, "STOP")
        time.sleep(2)
    rig.must("POST", "/v1/sensors", [{**DOCK, "id": f"d{i}", "lon": 0} for i in range(SENSORS)], server=server)
    time.sleep(1)
    rig.kill(*others)
    if not CONTROL:
        rig.signal(behind, "CONT")
    faults = set()
    for _ in range(5):
        time.sleep(2)
        count = rig.must("GET", ALL + "&mode=count", server=server, headers={})
        listing = rig.must("GET", ALL + "&limit=5000", server=server, headers={})
        ids = [row["id"] for row in listing["candidates"]]
        print(
            f"The count: {count['counts']['in_scope']}, complete: {count['complete']}. The listing: {len(ids)} rows, {len(set(ids))} ids"
        )
        if count["counts"]["in_scope"] > SENSORS:
            faults.add(f"a count of {count['counts']['in_scope']}, of {SENSORS} sensors")
        if len(ids) > len(set(ids)):
            faults.add("a listing has a sensor twice")
    verdict(sorted(faults))
