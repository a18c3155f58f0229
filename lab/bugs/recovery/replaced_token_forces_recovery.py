#!/usr/bin/env python3
"""A recovery goes on to force groups and write servers off, seconds after the token that asked for it has been replaced.

Promise: P82 (a replaced token saves nothing more, even in a write under way).

Steps: five servers, with three copies of each shard. Two are stopped for a while, so some groups are stuck, but not the metadata.
Somebody sends a recovery that names them as lost. Half a second later the operator replaces the token, so that the old one gets a 401.

Expected, as with --control, where the replacement comes first: the recovery is refused, and nothing is forced.
Got: its first write comes after the replacement was acknowledged. It gets a 200, and the forced shards lose their readings.

Cause: ForcedRecovery checks the token only in editWhileTokenIsDue, so only if the metadata itself is forced. `enter` and the later
steps use MetadataCache.edit, which checks none.
"""

import concurrent.futures
import secrets
import time
import urllib.request

from common import CONTROL, DOCK, Cluster, give_up, verdict
from rig import BASE, until

with Cluster(5) as rig, concurrent.futures.ThreadPoolExecutor() as pool:
    rig.must("PATCH", "/v1/settings", {"replicas": 3})

    def holders():
        members = {group["holds"]: group["members"] for group in rig.heal()["groups"]}
        return len(members["map"]) == 5 and len(members["bike-dock"]) == 3 and members["bike-dock"]

    survivor, *stopped = [int(name[1:]) for name in until(holders, "three copies")]
    rig.must("PUT", "/v1/sensors/dock", DOCK)
    rig.push("dock", 20)
    time.sleep(2)
    rig.kill(*stopped)
    time.sleep(40)  # Until they count as dead, the replacement waits for them.
    old, new = {"Authorization": "Bearer " + rig.token}, secrets.token_urlsafe(32)

    def recover():
        time.sleep(4 * CONTROL)
        return rig.call(
            "POST", "/v1/recoveries", {"lost_servers": [f"s{n}" for n in stopped]}, survivor, old, timeout=120
        )

    def reading():
        return rig.call("GET", "/v1/sensors/dock", server=survivor)[1].get("reading")

    def generation():
        request = urllib.request.Request(
            f"http://127.0.0.1:{BASE + survivor}/v1/settings", headers={"Authorization": "Bearer " + rig.token}
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
            return reply.headers["Harbinger-Generation"]

    before = generation()
    recovery = pool.submit(recover)
    time.sleep(0.5)
    # Its reply waits for the stuck shards.
    pool.submit(rig.call, "PUT", "/v1/operator-token", {"token": new}, survivor, old)
    until(lambda: rig.call("GET", "/v1/settings", server=survivor, headers=old)[0] == 401, "the replacement")
    rig.token, replaced = new, time.time()
    print("Replaced. The old token now gets a", rig.call("GET", "/v1/settings", server=survivor, headers=old)[0])
    if generation() != before:
        give_up("the recovery began before the replacement was acknowledged")
    status, reply = recovery.result()
    print(f"{time.time() - replaced:.1f} s later the recovery gets a {status}:", str(reply)[:600])
    print("The generation was", before, "after the replacement, and is now", generation())
    for n in stopped:
        rig.start(n)
    rig.heal(survivor)
    print("With all five back, the dock's reading is", reading())
    verdict(["a replaced token forced a recovery"] * (status == 200 or not reading()))
