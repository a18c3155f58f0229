#!/usr/bin/env python3
"""After an upgrade from 0.1.0 (47b4fe5), healthy servers give one sensor probabilities that are about 0.1 apart.

Promises: P65 (an upgrade keeps all data, models included) and P31 (probabilities hold within 3 points).
journal/upgrade-to-0.2.0.md admits "slightly different chances", and no user page does.

Steps: three servers of 47b4fe5 read 60 air monitors a few times. Writes follow until some replicas of that shard
have taken a snapshot, and one, which was restarted, has not. All are stopped, upgraded and finalized. Each is then
asked for the same forecast.

Expected: the same probabilities, within 0.03. Got: gaps of up to 0.11. Readings agree.

Cause: a replica with a snapshot keeps the models that the old learner made. One without replays the old entries
through the new learner (ReleasedReadings). Comparison.take reconciles only readings, and never models.

--control goes on writing until every replica has a snapshot. The script builds 47b4fe5, unless OLD_HARBINGER names
its bin/harbinger.
"""

import glob
import os
import random
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime

import rig as rigs

CONTROL, NEW, IDS = "--control" in sys.argv, rigs.HARBINGER, [f"a{n}" for n in range(60)]
AIR = {"kind": "air-monitor", "gateway": "g"}
build = tempfile.TemporaryDirectory()
rigs.HARBINGER = os.environ.get("OLD_HARBINGER", build.name + "/bin/harbinger")
if "OLD_HARBINGER" not in os.environ:
    if subprocess.run(
        f"git archive 47b4fe5 | tar -x -C {build.name} && {rigs.HARBINGER} --version", shell=True
    ).returncode:
        sys.exit(2)

with build, rigs.Rig(3, heap="400m") as rig:
    rig.start_gateway(dict.fromkeys(IDS, 20), options=())  # The old gateway verifies every device.
    rig.must("POST", "/v1/sensors", [{**AIR, "id": id, "lat": 51 + n / 100, "lon": 0} for n, id in enumerate(IDS)])
    for _ in range(4):
        rig.values.update({id: round(random.uniform(15, 25), 1) for id in IDS})
        rig.call("GET", "/v1/search?kind=air-monitor&gte=20&confidence=1&wait_ms=3000")
        time.sleep(6)
    group = next(g["id"] for g in rig.must("GET", "/v1/status")["groups"] if g["holds"] == "air-monitor")

    def snapshots():
        return [
            any(os.path.getsize(p) > 9000 for p in glob.glob(f"{rig.folder}/data{n}/snapshot-{group}-*"))
            for n in rig.servers
        ]

    time.sleep(10)
    rig.kill(3)
    rig.start(3)  # A replica that has just started puts its snapshot off.
    rigs.until(lambda: rig.call("GET", "/v1/status", server=3)[0] == 200, "s3")
    for turn in range(32):
        rig.call(
            "POST",
            "/v1/sensors",
            [
                {**AIR, "id": f"f{n}", "paused": True, "lat": 10, "lon": n / 100, "name": f"{turn:0100}"}
                for n in range(500)
            ],
        )
        time.sleep(0.25)
        if not CONTROL and any(snapshots()):
            break
    time.sleep(1)
    rig.kill(1, 2, 3, "g")
    print("Servers with a snapshot:", snapshots())
    if not any(snapshots()) or all(snapshots()) != CONTROL:
        sys.exit(2)
    rigs.HARBINGER = NEW
    for n in rig.servers:
        rig.start(n, "--all-stopped")
    rig.heal()
    if rig.command("upgrade", "finalize")[0]:
        sys.exit(2)
    time.sleep(5)
    at = datetime.fromtimestamp(time.time() + 600, UTC).strftime("%FT%TZ")
    search = f"/v1/search?kind=air-monitor&bbox=-1,50,1,53&gte=20&reject_below=0&wait_ms=0&at={at}"
    views = [{row["id"]: row for row in rig.must("GET", search, server=n)["candidates"]} for n in rig.servers]
    gaps = sorted(
        (round(max(ps) - min(ps), 4), id, ps) for id in IDS for ps in [[view[id]["probability"] or 0 for view in views]]
    )
    print(
        "Largest gaps:",
        gaps[-3:],
        "Labels differ for",
        [id for id in IDS if len({view[id]["label"] for view in views}) > 1],
    )
sys.exit(int(gaps[-1][0] > 0.03))
