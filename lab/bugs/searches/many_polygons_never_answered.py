#!/usr/bin/env python3
"""A search of many small polygons with a buffer fails on an idle, healthy server, however often it is repeated.

Promise: P119 and P28 (docs/apps/shapes.md: a shape of up to 10,000 positions has every guarantee, and outside faults
answers are whole), P27 (a search ends within about 8 s past `wait_ms`), and P68 (a 429 is for an overloaded server).

Steps: one server with four threads and the default shard size, no fault, no other request. 100,000 bays in a city.
Count those within 50 m of any of 1,900 plots (9,500 positions). Try twice, each time once the server is idle again.
With --control, the shape is one polygon of as many positions round the same city, with the same buffer.

Expected: a whole 200 within about 8 s, or else a 400 that says that the shape is too costly.
Got: a 429, which says to try again later, after some seconds of work. With 40,000 bays in two shards, it took 62 s and
said `complete: false`.

Cause: UnionShape tries every polygon and every buffered ring for each box and each sensor, with no index and no
bounding box, at about 0.25 ms a sensor. Each shard's part is a task of its own in AppLanes, which refuses a task
that has waited 2 s, even behind parts of the same search. And MoveWatch.doubts takes any look of over 10 s as in
doubt, so that is made five times.

How often: every run. The script prints the server's CPU time, to show that the cause is not a busy machine.
"""

import math
import os
import random
import time

from common import CONTROL, Lone, run
from rig import until


def check():
    draw = random.Random(1)
    corners = [(draw.uniform(-0.3, -0.1), draw.uniform(51.43, 51.57)) for _ in range(1900)]
    polygons = [[[[x, y], [x + 0.0008, y], [x + 0.0008, y + 0.0005], [x, y + 0.0005], [x, y]]] for x, y in corners]
    if CONTROL:
        ring = [
            [-0.2 + 0.1 * math.cos(i / 9499 * math.tau), 51.5 + 0.07 * math.sin(i / 9499 * math.tau)]
            for i in range(9499)
        ]
        polygons = [[ring + ring[:1]]]
    shape = {"intersects": {"type": "MultiPolygon", "coordinates": polygons}, "buffer_m": 50}
    with Lone("--threads", "4", heap="900m") as rig:

        def cpu_seconds():
            with open(f"/proc/{rig.processes[1].pid}/stat") as file:
                return sum(map(int, file.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")

        def is_idle():
            before = cpu_seconds()
            time.sleep(2)
            return cpu_seconds() - before < 0.4

        for batch in range(10):
            rig.must(
                "POST",
                "/v1/sensors",
                [
                    {
                        "id": f"b{batch}-{i}",
                        "kind": "parking-bay",
                        "reads_per_hour": 0,
                        "lat": draw.uniform(51.43, 51.57),
                        "lon": draw.uniform(-0.3, -0.1),
                    }
                    for i in range(10_000)
                ],
            )
        time.sleep(5)
        rig.heal()
        for _ in range(2):
            until(is_idle, "an idle server")
            began, cpu = time.time(), cpu_seconds()
            status, answer = rig.call("POST", "/v1/search?kind=parking-bay&gte=1&mode=count", shape, timeout=30)
            took = time.time() - began
            print(
                f"{status} after {took:.1f} s and {cpu_seconds() - cpu:.1f} s of CPU. complete: {answer.get('complete')}.",
                answer.get("detail", ""),
            )
            if status == 400 or (status == 200 and answer["complete"] and took < 10):
                return False
    return True


run(check)
