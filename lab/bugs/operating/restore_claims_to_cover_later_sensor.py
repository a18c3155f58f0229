#!/usr/bin/env python3
"""`restore` exits with 0 and makes answers complete, although a sensor of the lost shard was added after the backup.

Promise: P62 (docs/operating/runbooks/missing-sensors.md: "If it exits with 0, every missing sensor is back"; unnamed
sensors count as restored only if "no sensor was added between the backup's start and the loss").

Steps:
  1. Four servers with replicas=3. Register `early`, and back up.
  2. Kill the server that has no copy of that shard. Register `late`, which is acknowledged.
  3. Lose the other three. Start the first again, and recover on it. It says that whole shards are lost.
  4. Restore the backup.

Expected: exit 1, "Sensors may still be missing", and incomplete answers until `restore --abandon`.
Got: exit 0, and complete answers without `late`.

Cause: the mark in the metadata (BackupMark) is the only proof that nothing was added. The survivor's copy is from
before it was cleared, and RecoveryFinalizer.ending takes it as the covering mark even when the metadata itself was
forced. journal/what-a-backup-covers.md foresees this, and the manual does not.

It showed in 2 of 2 runs.
With --control the survivor stays up throughout.
"""

import sys
import time

from common import give_up, recover_on, run, three_copies
from rig import Rig, until

with Rig(4, "300m") as rig:
    survivor, _, kind = three_copies(rig, ["bike-dock", "air-monitor", "river-gauge"])
    others = [n for n in rig.servers if n != survivor]
    sensor = {"kind": kind, "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}
    rig.must("PUT", "/v1/sensors/early", sensor)
    run(rig, "backup", "b.jsonl.gz")
    time.sleep(3)
    if "--control" not in sys.argv:
        rig.kill(survivor)
    until(lambda: rig.call("PUT", "/v1/sensors/late", sensor, server=others[0])[0] == 200, "the second sensor")
    time.sleep(1)
    rig.kill(*others)
    if "--control" not in sys.argv:
        rig.start(survivor)
    until(lambda: rig.call("GET", "/v1/status", server=survivor)[1].get("servers"), "the survivor")
    time.sleep(5)
    print(recover_on(rig, survivor))

    def search():
        return rig.must("GET", f"/v1/search?kind={kind}&gte=1&mode=reliable&wait_ms=0", server=survivor)

    if search()["complete"]:
        give_up("no shard was lost")
    code, said = rig.command("restore", "b.jsonl.gz", server=survivor)
    print(f"restore exited with {code}: {said}")
    time.sleep(2)
    answer = search()
    ids = [row["id"] for row in answer["candidates"]]
    print("complete:", answer["complete"], ids)
    sys.exit(1 if "late" not in ids and (code == 0 or answer["complete"]) else 0)
