#!/usr/bin/env python3
"""One search with no key, of a valid polygon within every limit, ends a server with an OutOfMemoryError.

Promise: P149 (docs/reference/limits.md: requests hold at most a quarter of the heap, and past that get a 429), and P148
(docs/apps/shapes.md: up to 10,000 positions are taken, and large shapes hold up no other search).

Steps: one server with 512 MB, the heap that docs/operating/sizing.md starts from, and one sensor. POST one polygon
of 9,997 positions (209 kB): a square with 2,498 thin holes that meet at one point. With --control the holes stop
short of that point.

Expected: a 200, or a refusal. Got: no reply, and "Terminating due to java.lang.OutOfMemoryError", exit code 3. A
client that fails over takes the same request to the next server. Each app may have half of `--threads` such checks
at once, so a larger heap only takes more requests.

Cause: DrawnShapes.requireValid runs JTS's IsValidOp, which keeps a PolygonRingTouch for each ordered pair of rings
that touch: 6.2 million here. ShapeIntake.read has no bound on its time or memory, and RequestBody charges only seven
times the body.

How often: every run, after 48 and 86 s on busy cores.
"""

import math
import os
import time

from common import CONTROL, Lone, compact, require, run

HOLES = int(os.environ.get("HOLES", 2498))


def wheel():
    """A square with thin triangular holes like spokes. They meet at the hub, or with --control stop just short of it."""

    def at(turn, radius):
        return [
            round(-0.12 + radius * math.cos(turn * math.tau), 9),
            round(51.5 + radius * math.sin(turn * math.tau), 9),
        ]

    rings = [[[-0.14, 51.48], [-0.10, 51.48], [-0.10, 51.52], [-0.14, 51.52], [-0.14, 51.48]]]
    for i in range(HOLES):
        hub = at((i + 0.25) / HOLES, 0.001 if CONTROL else 0)
        rings.append([hub, at(i / HOLES, 0.01), at((i + 0.5) / HOLES, 0.01), hub])
    return {"type": "Polygon", "coordinates": rings}


def check():
    shape = wheel()
    body = compact({"intersects": shape})
    with Lone("--threads", "4", "--warm-up-s", "0", heap=os.environ.get("HEAP", "512m")) as rig:
        rig.register([{"id": "bay", "kind": "parking-bay", "lat": 51.515, "lon": -0.135, "reads_per_hour": 0}])
        plain = "/v1/search?kind=parking-bay&gte=1&mode=count"
        require(rig.call("GET", plain, headers={})[0] == 200, "a plain search failed")
        print(f"One search with no key: {sum(map(len, shape['coordinates']))} positions, {len(body)} bytes")
        start = time.time()
        status, reply = rig.call("POST", plain, body, headers={}, timeout=150)
        print(f"After {time.time() - start:.1f} s: status {status}", reply.get("counts") or reply)
        time.sleep(3)
        print("The server:", rig.ended() or "still runs")
        return bool(rig.ended()) or status not in (200, 400, 413, 429)


run(check)
