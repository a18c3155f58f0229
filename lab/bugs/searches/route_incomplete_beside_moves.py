#!/usr/bin/env python3
"""A route of over 128 points gets incomplete answers from a healthy server, while sensors move out of it.

Promise: P28 and P119 (docs/reference/guarantees.md, "When the answer is still complete": a sensor that moves during
the search leaves it complete, and the table of incomplete answers has no such case).

Steps: one server, no fault. 30,000 sensors in about 30 shards. Sixteen more are each moved, one write at a time,
between the route and random places in the city. An app lists the route, a straight line of 200 points. With
--control, the same line has 100 points.

Expected: complete answers (99.9% or more).
Got: at about 70 moves a second, 1% say `complete: false`, with the whole area as `missing`.

Cause: Parts.movesInDoubt asks whether a departed sensor's destination is in Shape.around(area), which for an
intricate shape is its bounding box. The new shard names the arrival only if it is in the exact shape
(Movers.within). So every sensor that leaves the route for another shard seems to be lost, and after five looks
MoveWatch gives up.

How often: every run so far (5 of 634 and 8 of 629 answers), and 13 of about 790 on three servers.
"""

import random
import threading
import time

from common import CONTROL, Lone, require, run


def place(east, north):
    return {"kind": "bike-dock", "reads_per_hour": 0, "lon": -0.2 + east / 10, "lat": 51.45 + north / 10}


def check():
    with Lone() as rig:
        rig.must("PATCH", "/v1/settings", {"shard_sensors": 1000})
        for batch in range(3):
            rig.must(
                "POST",
                "/v1/sensors",
                [{"id": f"d{batch}-{i}", **place(random.random(), random.random())} for i in range(10_000)],
            )
        time.sleep(5)
        rig.heal()
        done, moves = threading.Event(), []

        def move(id):
            while not done.is_set():
                along = random.random()
                for to in (place(along, along), place(random.random(), random.random())):
                    moves.append(rig.call("PUT", "/v1/sensors/" + id, to)[0])

        for i in range(16):
            threading.Thread(target=move, args=(f"mover{i}",), daemon=True).start()
        edges = 99 if CONTROL else 199
        line = [[-0.2 + i / edges / 10, 51.45 + i / edges / 10] for i in range(edges + 1)]
        route = {"intersects": {"type": "LineString", "coordinates": line}, "buffer_m": 500}
        completes, end = [], time.time() + 90
        while time.time() < end:
            completes.append(rig.must("POST", "/v1/search?kind=bike-dock&gte=5&wait_ms=0&fields=id", route)["complete"])
        done.set()
    print(
        f"{completes.count(False)} of {len(completes)} answers were incomplete, beside {moves.count(200) / 90:.0f} moves a second"
    )
    require(len(completes) >= 100 and moves.count(200) >= 1000, "too few answers or moves")
    return completes.count(False) > max(2, len(completes) / 1000)


run(check)
