#!/usr/bin/env python3
"""On a route that turns back, sensors get the `along_m` of the way back, and `top` skips them.

Promise: P24, P17 and P119 (docs/apps/shapes.md): "If the route comes back the same way, the first pass counts", and
`top` ranks a route by `along_m` and skips no nearer match.

Steps: one server, no fault. A street runs east along 51.5 N, from -0.14 to -0.13, with nine pairs of free bays, one
on each side. The route goes to the end of the street, turns round, and stops 35 m short of where it began. All three
of its points have exactly the same latitude. Ask for a listing, and for the first four bays. With --control, the
route does not turn back.

Expected: the bays are at 69, 138, ... 623 m, and `top` gives the two pairs at 69 m and 138 m.
Got: one bay of each pair is at 761 to 1,315 m, and `top` gives bays at 69, 138, 208 and 277 m.

Cause: LineIndex cuts each edge into its own chords, which stray up to 2 cm from the line, but Nearest.search takes two
passes as equally near only within TIE_METERS, a micrometre. So the rule holds only if the way back has exactly the
same points as the way out. If it ends within an edge, or has one point more or less, millimetres decide.

How often: every run.
"""

from common import CONTROL, Lone, push, run

METERS_BETWEEN_PAIRS = 69.22


def check():
    with Lone() as rig:
        bays = {
            f"{side}{i}": (51.5 + north, -0.14 + i * 0.001)
            for i in range(1, 10)
            for side, north in (("n", 0.00005), ("s", -0.00005))
        }
        rig.must(
            "POST",
            "/v1/sensors",
            [
                {"id": id, "kind": "parking-bay", "reads_per_hour": 0, "lat": lat, "lon": lon}
                for id, (lat, lon) in bays.items()
            ],
        )
        push(rig, dict.fromkeys(bays, 1))
        lons = [-0.14, -0.13] if CONTROL else [-0.14, -0.13, -0.1395]
        route = {"intersects": {"type": "LineString", "coordinates": [[lon, 51.5] for lon in lons]}, "buffer_m": 20}
        listed = rig.must("POST", "/v1/search?kind=parking-bay&gte=1", route)["candidates"]
        top = rig.must("POST", "/v1/search?kind=parking-bay&gte=1&mode=top&limit=4", route)["candidates"]
    wrong = {
        row["id"]: row["along_m"]
        for row in listed
        if abs(row["along_m"] - int(row["id"][1]) * METERS_BETWEEN_PAIRS) > 1
    }
    print(f"{len(wrong)} of {len(listed)} bays are not at their first pass: {wrong}")
    print("top:", [(row["id"], row["along_m"]) for row in top])
    return bool(wrong) or {row["id"] for row in top} != {"n1", "s1", "n2", "s2"}


run(check)
