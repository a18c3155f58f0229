#!/usr/bin/env python3
"""While a server is slow, one bay's push turns every other sensor at its coordinates unchecked, with no reading, in
complete answers.

Promise: P136 and P18 (docs/reference/guarantees.md: only "one whose newest reading is still being saved is
unchecked, with no reading"; docs/reference/search-api.md, "Why a sensor is unchecked").

Steps: three servers. A car park's 50 bays are registered at its one pair of coordinates. 49 have pushed "free", and
say no more. The last keeps pushing. Each server in turn is paused for a second, while the other two are searched
with wait_ms=0 (the default of a count, and what a watch uses).

Expected: the 49 stay predicted matches. Got: complete answers in which all 49 are unchecked (`not-waited`), so no
bay is free.

Cause: TouchedPlaces.key names an unapplied reading by its place, as two floats, and ReadProof.doubtedSlots doubts
every slot with that key. With the floats' rounding, that is any sensor of the kind within about half a metre.

--control registers the pushing bay 11 m from the others.
"""

import sys
import threading
import time
from datetime import UTC, datetime

from rig import Rig

SEARCH = "/v1/search?kind=parking-bay&lat=51.5&lon=-0.12&radius=100&gte=1&wait_ms=0"
BAY = {"kind": "parking-bay", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}
QUIET = [f"bay{n}" for n in range(49)]


def free(id):
    return {"id": id, "value": 1, "taken_at": datetime.now(UTC).isoformat(timespec="milliseconds")}


with Rig(3, heap="400m") as rig:
    busy = {**BAY, "id": "busy", "lat": 51.5001 if "--control" in sys.argv else 51.5}
    rig.must("POST", "/v1/sensors", [busy] + [{**BAY, "id": id} for id in QUIET])
    rig.must("POST", "/v1/readings", [free(id) for id in QUIET])
    time.sleep(2)  # The quiet bays' own readings are in doubt until every replica has applied them.
    whole, blind = [], []

    def push(server, end):
        while time.time() < end:
            rig.call("POST", "/v1/readings", [free("busy")], server=server, timeout=5)
            time.sleep(0.02)

    def search(server, end):
        while time.time() < end:
            answer = rig.call("GET", SEARCH, server=server, timeout=5)[1]
            if answer.get("complete"):
                whole.append(1)
                if any(
                    row["id"] != "busy" and row["label"] == "unchecked" and "reading" not in row
                    for row in answer["candidates"]
                ):
                    blind.append(answer)
            time.sleep(0.01)

    for paused in rig.servers * 2:
        end = time.time() + 3
        threads = [
            threading.Thread(target=job, args=(n, end)) for job in (push, search) for n in rig.servers if n != paused
        ]
        for thread in threads:
            thread.start()
        time.sleep(1.5)
        rig.signal(paused, "STOP")
        time.sleep(1)
        rig.signal(paused, "CONT")
        for thread in threads:
            thread.join()
print(f"{len(blind)} of {len(whole)} complete answers left quiet bays unchecked, with no reading")
if blind:
    print(blind[0]["counts"], blind[0]["candidates"][1])
sys.exit(1 if blind else 0 if whole else 2)
