#!/usr/bin/env python3
"""A repeated push takes a sensor back to an older reading, under a higher `seq`, once the sensor has been removed
and registered again.

Promises: P108 and P125 (docs/reference/pushes.md: a push "is safe to repeat, in any order" and "never replaces a
later reading"), and P5 as docs/reference/guarantees.md puts it for apps: "a value on the screen never flips back to
an earlier one".
Steps: no fault. A dock pushes 12 bikes, and then 0. It is removed, and registered again at the same place. The first
push is sent again, as by a sender that never saw its reply. Then search for 5 bikes or more.
Expected: the dock shows 0, or no reading. Got: the older 12, with a higher `seq` than the 0 had, as a predicted match.
Cause: a removal keeps the id's `seq`, ledger and place (LocationEpochs.leftBy), but not the time of its newest
reading. So Pushes.apply takes any sample since the last move for the newest, and numbers it above the later one that
apps have seen. --control leaves out the removal. Seen in every run.
"""

import sys
import time
from datetime import UTC, datetime

from rig import Rig

DOCK = {"kind": "bike-dock", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}
with Rig(2) as rig:

    def push(line):
        rig.must("POST", "/v1/readings", [line])
        row = rig.must("GET", "/v1/search?kind=bike-dock&gte=5&reject_below=0")["candidates"][0]
        print("Pushed", line["value"], "and got", row["label"], row["probability"], row.get("reading"))
        return row.get("reading")

    def take(value):
        time.sleep(1)
        return {"id": "d", "value": value, "taken_at": datetime.now(UTC).isoformat(timespec="milliseconds")}

    rig.must("PUT", "/v1/sensors/d", DOCK)
    push(first := take(12))
    before = push(take(0))
    if "--control" not in sys.argv:
        rig.must("DELETE", "/v1/sensors/d")
    rig.must("PUT", "/v1/sensors/d", DOCK)
    after = push(first)
sys.exit(int(bool(after) and after["taken_at"] < before["taken_at"]))
