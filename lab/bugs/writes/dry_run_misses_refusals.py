#!/usr/bin/env python3
"""A dry run says that every row of a bulk load will be saved. The load itself then refuses half of them.

Promise: P45 and P124 (docs/apps/writes.md: "Add ?dry_run=true to get the report and change nothing";
docs/sensors/shared-devices.md).

Steps, with no fault: 2,500 posts each have a dock and an air monitor on one `device`, and the rows lack
`reads_per_hour`, the mistake that the manual warns of. All docks come first. The body is sent with dry_run=true, and
then without.

Expected: the same report twice. Got: 5,000 created and none refused; then 2,500 created and 2,500 refused. The docks
now hold all 30 reads of each device, which cannot be shared out again for 61 minutes.

Cause: Directory.withSensors checks a call in slices of 700 rows a server (and JsonLines in batches of 10,000).
ShareTable.apply adds up a STEP_CHECK's claims only within one command, so the rows of one device meet only if they
are in one slice.

How often: every run. --control puts each device's two rows side by side.
"""

from kit import CONTROL
from rig import Rig

rows = [
    {"id": f"{kind}-{n}", "kind": kind, "gateway": "depot", "lat": 51 + n / 5000, "lon": 0.1, "device": f"post-{n}"}
    for kind in ("bike-dock", "air-monitor")
    for n in range(2500)
]
if CONTROL:
    rows.sort(key=lambda one: one["device"])
with Rig(3) as rig:
    rig.must("PUT", "/v1/gateways/depot", {})
    dry, real = [
        (reply["created"], len(reply["refused"]))
        for reply in (rig.must("POST", "/v1/sensors" + query, rows) for query in ("?dry_run=true", ""))
    ]
    print("created and refused: in the dry run", dry, "and in the load", real)
    raise SystemExit(1 if dry != real else 0)
