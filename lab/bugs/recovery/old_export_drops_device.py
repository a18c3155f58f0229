#!/usr/bin/env python3
"""The `export` of 0.2.0, against a 0.3.0 server, leaves out every sensor's `device` and exits with 0.

Promise: P46 (docs/sensors/import.md: every format imports back unchanged), and so P106. docs/operating/upgrade.md
asks for the new command only where it takes or restores backups.

Steps: register a sensor with a device. Export it with 0.2.0 (OLD_HARBINGER).
Expected: the device, or a refusal, as for the old `backup`. --control uses the new command.
Got: CSV and JSON Lines files without it.

Cause: CommandVersion refuses only the calls of an old `backup` or `restore`.
How often: 2 of 2 runs.
"""

import os

from common import CONTROL, Cluster, give_up, use_build, verdict

if not os.environ.get("OLD_HARBINGER"):
    give_up("it needs 0.2.0 in OLD_HARBINGER")

with Cluster(1) as rig:
    rig.add_gateway(paused=True)
    rig.must(
        "PUT",
        "/v1/sensors/a",
        {"kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": 0.1, "device": "post", "reads_per_hour": 20},
    )
    if not CONTROL:
        use_build(os.path.abspath(os.environ["OLD_HARBINGER"]))
    faults = []
    for name in ("all.csv", "all.jsonl"):
        code, said = rig.command("export", "--out", name)
        print(code, said)
        if code == 0 and "post" not in rig.read(name):
            faults.append(f"{name} was saved with exit 0, and lacks the device")
    verdict(faults)
