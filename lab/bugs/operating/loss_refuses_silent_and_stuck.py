#!/usr/bin/env python3
"""While any sensor is missing, `sensors silent` and `sensors stuck` list nothing and fail, even for intact shards.

Promise: P62 (docs/operating/runbooks/missing-sensors.md: elsewhere answers go on, a listing has `complete: false`,
and only `backup` and `export` are refused). A regression: 0.3.0 lists them.

Steps:
  1. Four servers with replicas=3. Lose the three that hold one kind's shard, and recover.
  2. Run both commands, as docs/operating/runbooks/silent-sensors.md says.

Expected: their tables, perhaps with a warning. Got: only "the cluster lacks sensors", and exit 1.

Cause: Pages throws on a page with `complete: false`. That is meant for backups and exports, but SensorsCommand.listed
uses Pages too. An unfinished restore takes the same path.

With --control the loss is abandoned first.
"""

import sys

from common import load, recover_on, run, three_copies
from rig import Rig

KINDS = ["bike-dock", "air-monitor", "river-gauge"]

with Rig(4, "300m") as rig:
    load(rig, "/v1/sensors", [{"id": kind, "kind": kind, "lat": 51.5, "lon": 0, "reads_per_hour": 0} for kind in KINDS])
    survivor, _, _ = three_copies(rig, KINDS)
    rig.kill(*(n for n in rig.servers if n != survivor))
    recover_on(rig, survivor)
    if "--control" in sys.argv:
        run(rig, "restore", "--abandon", server=survivor)
    results = [rig.command("sensors", which, server=survivor) for which in ("silent", "stuck")]
    print(*results, sep="\n")
    sys.exit(0 if all("gateway" in said for _, said in results) else 1)
