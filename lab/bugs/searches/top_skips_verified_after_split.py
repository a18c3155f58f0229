#!/usr/bin/env python3
"""If a shard splits while `top` waits, a complete answer has a verified match at 500 m and lacks a verified one at
100 m.

Promise: P17 (docs/apps/search.md; openapi.yaml, `confidence`): `top` skips no nearer match. Only a late one may give
way.

Steps: one server and one gateway. Five docks have 15 bikes. The shard of the circle's centre has those at 10 m (slow
to answer), 20 m and 500 m. Its neighbour has those at 15 m (slow) and 100 m. Ask for the nearest two with
`confidence=1&wait_ms=4000`, while another user lists the circle with `confidence=1`. Split the shards meanwhile.
With --control, they are split before the search.

Expected: 20 m, and then 100 m or one of the slow ones.
Got: 20 m and 500 m. The dock at 100 m was read by the same search, and is verified like the one at 500 m.

Cause: a Ranking keeps its first topology, so its home shard now comes as two parts. Ranking.narrowed counts the lone
late match at 10 m as keeping its place, and asks the neighbour only within 20 m. That brings a second late match, so
both give way, and the row at 500 m moves up. Ranking.mayHaveSkipped knows only where full parts end, and not where
the area was cut.

How often: every run in which the split ends within the wait.
"""

import math
import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, METER, Lone, push, require, run

# Three faces of the S2 cube meet here, in the order south-west, south-east, north. That fixes where the shards are cut.
CORNER = math.degrees(math.atan(math.sqrt(0.5))), 45
BEARINGS = {10: 240, 500: 240, 20: 120, 5000: 120, 15: 0, 100: 0, 6000: 0, 7000: 0}
SLOW = 10, 15


def place(meters, bearing):
    north, east = math.cos(math.radians(bearing)), math.sin(math.radians(bearing)) / math.cos(math.radians(CORNER[0]))
    return {"lat": CORNER[0] + meters * METER * north, "lon": CORNER[1] + meters * METER * east}


class Values(dict):
    def __getitem__(self, id):
        time.sleep(600 if int(id.split("-")[1]) in SLOW else 0)
        return 15


def attempt(rig, kind):
    """None if the timing did not work out."""
    rig.must("PUT", "/v1/kinds/" + kind, {"unit": "bikes", "family": "count", "min": 0, "max": 1000})
    rig.must(
        "POST",
        "/v1/sensors",
        [
            {"id": f"{kind}-{meters}", "kind": kind, "gateway": "g", **place(meters, bearing)}
            for meters, bearing in BEARINGS.items()
        ],
    )
    push(rig, {f"{kind}-{meters}": 15 for meters in BEARINGS})
    for _ in range(1 + CONTROL):
        time.sleep(6)
        require(rig.must("POST", "/v1/splits", {"count": 20})["split"], "nothing was split")
    time.sleep(8)
    centre = place(1, 240)
    search = f"/v1/search?kind={kind}&lat={centre['lat']}&lon={centre['lon']}&radius=1km&gte=5"
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(rig.must, "GET", search + "&mode=top&limit=2&confidence=1&wait_ms=4000")
        rig.must("GET", search + "&confidence=1&wait_ms=600")
        if not CONTROL:
            rig.must("POST", "/v1/splits", {"count": 20})
        in_time = not asked.done()
        top = asked.result()
    verified = [
        row["distance_m"]
        for row in rig.must("GET", search + "&wait_ms=0")["candidates"]
        if row["label"] == "verified-match"
    ]
    listed = [row["distance_m"] for row in top["candidates"]]
    print(
        "complete:",
        top["complete"],
        [(row["distance_m"], row["label"], row.get("reason")) for row in top["candidates"]],
        "Verified just after:",
        sorted(verified),
    )
    if not in_time or not verified:
        return None
    return top["complete"] and any(meters < max(listed) and meters not in listed for meters in verified)


def check():
    kinds = "first", "second", "third"
    with Lone() as rig:
        rig.values = Values()
        rig.start_gateway({f"{kind}-{meters}": 15 for kind in kinds for meters in BEARINGS})
        results = [attempt(rig, kind) for kind in kinds]
    require(any(result is not None for result in results), "no split ended in time")
    return any(results)


run(check)
