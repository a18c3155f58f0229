#!/usr/bin/env python3
"""Evidence follows a sensor 18 m, if the sensor gets there in small steps that pass its starting point.

Promise: P22 (docs/apps/writes.md: a sensor that "moves more than 10 m at once or in steps is unchecked until it is
read... A sample or a history from before the move no longer counts"), and P125.

Steps, with no fault: two docks are moved 9 m north. There one pushes "out of service", and the other measures 12
bikes. Both are then moved 9 m south, twice. The second dock's push arrives late.

Expected: both are unchecked, 18 m from where they spoke. Got: one is rejected with probability 0, and the other is a
predicted match.

Cause: LocationEpochs.strays measures each step only from the stay's `start`, and LocationEpochs.current moves that
start only for a shown reading. So any other evidence (an "out of service", a late or waiting push, a history) may
come from the far side of the start. The error is at most 20 m.

--control registers the docks 9 m north to begin with, and so leaves out the first step.
"""

import sys
import time
from datetime import UTC, datetime

from rig import Rig

with Rig(1) as rig:

    def place(meters):
        time.sleep(0.3)
        for id in "broken", "late":
            rig.must(
                "PUT",
                "/v1/sensors/" + id,
                {"kind": "bike-dock", "lat": 51.5 + meters / 111_195, "lon": 0, "reads_per_hour": 0},
            )
        time.sleep(0.3)

    if "--control" not in sys.argv:
        place(0)
    place(9)
    taken = datetime.now(UTC).isoformat(timespec="milliseconds")
    rig.must("POST", "/v1/readings", [{"id": "broken", "out_of_service": True, "taken_at": taken}])
    place(0)
    place(-9)
    rig.must("POST", "/v1/readings", [{"id": "late", "value": 12, "taken_at": taken}])
    answer = rig.must("GET", "/v1/search?kind=bike-dock&gte=5")
    print(answer["candidates"], "rejected:", answer["rejected"])
sys.exit(int(answer["counts"]["unchecked"] != 2))
