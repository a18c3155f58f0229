#!/usr/bin/env python3
"""A drain gives one zone half of every group for a moment, and the loss of that zone then stops the whole cluster.

Promise: P88 and P118 (docs/operating/copies-and-zones.md: "With three zones or more, no zone holds half of a group,
even during a move", so the loss of a zone needs no operator).

Steps:
  1. The layout that the page recommends: s1 and s2 in east, s3 and s4 in west, s5 in north.
  2. Drain one server of east or west. Three zones remain.
  3. As soon as the status shows a group that the other pair holds half of, or else after 10 s, kill that pair.

Expected: complete answers and writes within seconds. Three of five servers run, in two zones.
Got: the groups have gone from five voters to four, two of them in that zone, and `status` may already say `healthy` and
`drained`. After the kill they have no leader, and `status` advises a forced recovery. Without the kill they shrink to
three within about 2 s.

Cause: CopyRepairs.restoreCopies drops the draining server whenever enough are left, without a look at their zones.
Only a later round's Resizing.shrink drops the fourth voter, and a change of the metadata's leader delays that round.

It showed in 3 of 3 runs.
With --control the pair is killed 10 s after the drain began.
"""

import collections
import sys
import time

from common import load
from rig import Rig

control = "--control" in sys.argv
ZONES = {"s1": "east", "s2": "east", "s3": "west", "s4": "west", "s5": "north"}


class Zoned(Rig):
    def start(self, n, *more):
        super().start(n, *more, "--zone", ZONES[f"s{n}"])


with Zoned(5, "300m") as rig:

    def status():
        return rig.must("GET", "/v1/status", server=5)

    sensors = [{"id": f"d{n}", "kind": "bike-dock", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0} for n in range(200)]
    load(rig, "/v1/sensors", sensors)
    time.sleep(5)
    leader = rig.heal()["groups"][0]["leader"]
    drained = "s1" if leader == "s5" else leader
    pair = (3, 4) if ZONES[drained] == "east" else (1, 2)

    rig.must("PATCH", "/v1/servers/" + drained, {"draining": True}, server=5)
    began = time.time()
    while time.time() - began < 10:
        now = status()
        halved = [
            group
            for group in now["groups"]
            if 2 * sum(f"s{n}" in group["members"] for n in pair) >= len(group["members"])
        ]
        if halved and not control:
            break
        time.sleep(0.02)
    rig.kill(*pair)
    print(
        f"Killed {pair} {time.time() - began:.1f} s into the drain of {drained}; it was {now['health']}:",
        dict(
            collections.Counter(" ".join(sorted(ZONES[name] for name in group["members"])) for group in now["groups"])
        ),
    )

    began = time.time()
    while time.time() - began < 60:
        answer = rig.call("GET", "/v1/search?kind=bike-dock&gte=1&mode=reliable&wait_ms=0", server=5)[1]
        written = rig.call("POST", "/v1/sensors", sensors, server=5, timeout=10)[0]
        if answer.get("complete") and written == 200:
            print(f"It served again after {time.time() - began:.0f} s.")
            sys.exit(0)
        time.sleep(1)
    print("After 60 s: complete is", answer.get("complete"), "and a write gets", written, status()["problems"][0])
    sys.exit(1)
