#!/usr/bin/env python3
"""A recovery resumes the paused gateways, and spends every budget, after the token that asked for it has been replaced.

Promises: P82 (a replaced token saves nothing more, even in a write under way) and P141.

Steps: s1 and s2 are silent (paused here), and the operator recovers from s3, which pauses the gateways. Somebody with
the token sends a recovery with `old_cluster_stopped`. It first waits for the silent servers. Meanwhile the operator
replaces the token, gets a 200, and sees that the gateway is still paused.

Expected, as with --control, where the replacement comes first: the recovery is refused, and the gateway stays paused.
Got: it gets a 200, and the gateway is resumed.

Cause: Succession.conclude uses MetadataCache.edit, and not ForcedRecovery.editAsCaller, so it checks no token.

Adapted set-up: s3 is rescued into a new cluster, whose restore pauses the gateway. The request that resumes it waits for the gateway
to answer, which is frozen until the token has been replaced.
"""

import concurrent.futures
import secrets
import time

import successor
from common import CONTROL, Cluster, give_up, verdict

with Cluster(3) as rig, concurrent.futures.ThreadPoolExecutor() as pool:
    rig.start_gateway({"dock": 7})
    time.sleep(2)
    for n in (1, 2):
        rig.signal(n, "STOP")
    successor.replace(rig, 3, stopped=False)
    old, new = {"Authorization": "Bearer " + rig.token}, secrets.token_urlsafe(32)

    def is_paused():
        return rig.must("GET", "/v1/gateways/g", server=3).get("paused")

    def recover():
        time.sleep(8 * CONTROL)
        return rig.call("PATCH", "/v1/gateways/g", {"paused": False}, 3, old)

    rig.signal("g", "STOP")
    recovery = pool.submit(recover)
    time.sleep(0.2)
    rig.must("PUT", "/v1/operator-token", {"token": new}, server=3)
    rig.token, replaced = new, time.time()
    if not is_paused():
        give_up("the gateway was resumed before the replacement was acknowledged")
    rig.signal("g", "CONT")
    status, reply = recovery.result()
    print(f"{time.time() - replaced:.1f} s after the replacement, the recovery gets a {status}:", str(reply)[:400])
    verdict(["a replaced token resumed the gateways"] * (not is_paused()))
