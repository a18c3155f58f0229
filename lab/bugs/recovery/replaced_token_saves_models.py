#!/usr/bin/env python3
"""Models that were sent under a replaced token are saved after the replacement got its 200, if their server was paused.

Promise: P82 (docs/reference/limits.md: "once the replacement is acknowledged the old one saves nothing more on any server").

Steps: three servers. The token uploads models to s3, each unlike the one before. s3 is paused, and the token is replaced
at s1. Two seconds after that has its 200, the models are read. s3 goes on, and they are read again. Up to six rounds.

Expected: they are the same, as with --control, where s3 is not paused. Got: some have changed.

Cause: ModelWriter.tryAll stamps the directory's row, and then sends the model to its shard with no intent. So
Directory.fenceAndFinish has nothing to finish, settleLogs finds nothing in the log, and the shard checks no token.
"""

import secrets
import threading
import time

from common import CONTROL, DOCK, Cluster, give_up, verdict
from rig import until

IDS = [f"dock-{i}" for i in range(16)]

with Cluster(3) as rig:
    rig.must("POST", "/v1/sensors", [{**DOCK, "id": id} for id in [*IDS, "empty", "full"]])
    for hours in range(48, 0, -1):
        rig.push("empty", hours % 2, time.time() - 1800 * hours)
        rig.push("full", 15 + hours % 5, time.time() - 1800 * hours)

    def model_of(id):
        return rig.must("GET", f"/v1/sensors/{id}/model")["model"]

    models = [model_of("empty"), model_of("full")]
    if models[0] == models[1]:
        give_up("the two models are alike")
    rig.must("PUT", f"/v1/sensors/{IDS[0]}/model", {"model": models[0]})

    def upload(id, token, last):
        for n in range(1_000_000):
            status, _ = rig.call(
                "PUT", f"/v1/sensors/{id}/model", {"model": models[n % 2]}, 3, {"Authorization": "Bearer " + token}
            )
            if status == 200:
                last[id] = time.time()
            if status in (0, 401):
                return

    for _ in range(6):
        acknowledged = {}
        threads = [threading.Thread(target=upload, args=(id, rig.token, acknowledged), daemon=True) for id in IDS]
        for thread in threads:
            thread.start()
        until(lambda: len(acknowledged) == len(IDS), "uploads")
        time.sleep(1)
        if not CONTROL:
            rig.signal(3, "STOP")
        new = secrets.token_urlsafe(32)
        rig.must("PUT", "/v1/operator-token", {"token": new})
        rig.token, replaced = new, time.time()
        time.sleep(2)
        before = {id: model_of(id) for id in IDS}
        rig.signal(3, "CONT")
        for thread in threads:
            thread.join()
        rig.heal()
        changed = [id for id in IDS if model_of(id) != before[id]]
        print(
            len(changed), "changed, of which", sum(acknowledged[id] > replaced + 2 for id in changed), "got a late 200"
        )
        if changed:
            verdict([f"the replaced token saved {len(changed)} models over 2 s after its replacement was acknowledged"])
    verdict([])
