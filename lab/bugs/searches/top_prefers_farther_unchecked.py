#!/usr/bin/env python3
"""With `confidence=1`, `top` drops the nearest matches for farther ones that are not verified either.

Promise: P16 and P17 (docs/apps/search.md, "Ask for more certainty"; openapi.yaml, `confidence`): `top` lists the
nearest first and skips no nearer match. A late reply may give way only "to a farther one that is verified".

Steps: one server and one gateway, no fault. Docks a (10 m) and b (20 m) take 2 s to answer. Docks y (800 m) and z
(900 m) only push their readings (`reads_per_hour: 0`); a paused or resting sensor, or one with a spent budget, does
the same. All four have just pushed 15 bikes. Ask for the nearest two with at least 5, with `confidence=1` and the
default wait of 1 s. With --control, a and b answer at once.

Expected: a and b, since no farther dock is verified.
Got: y and z, both `unchecked`, with the same probability as a and b. The answer is complete. With `limit=4` the
order is y, z, a, b.

Cause: LateMatches.isLate exempts the reason `budget`, so TopRows and Ranking.tier put such a row in the same tier as
verified ones, and ahead of every late one, however much nearer that is.

How often: every run.
"""

import time

from common import CONTROL, METER, Lone, push, run

METERS = {"a": 10, "b": 20, "y": 800, "z": 900}


class SlowValues(dict):
    def __getitem__(self, id):
        time.sleep(0 if CONTROL else 2)
        return super().__getitem__(id)


def check():
    with Lone() as rig:
        rig.values = SlowValues()
        rig.start_gateway({"a": 15, "b": 15})
        rig.must(
            "POST",
            "/v1/sensors",
            [
                {
                    "id": id,
                    "kind": "bike-dock",
                    "lat": 51.5 + meters * METER,
                    "lon": -0.12,
                    **({"gateway": "g"} if id in "ab" else {"reads_per_hour": 0}),
                }
                for id, meters in METERS.items()
            ],
        )
        push(rig, dict.fromkeys(METERS, 15))
        time.sleep(12)
        answer = rig.must(
            "GET", "/v1/search?kind=bike-dock&lat=51.5&lon=-0.12&radius=1km&gte=5&mode=top&limit=2&confidence=1"
        )
    rows = answer["candidates"]
    print(
        "complete:",
        answer["complete"],
        [(r["id"], r["distance_m"], r["label"], r.get("reason"), r["probability"]) for r in rows],
    )
    return any(row["id"] in "yz" and row["label"] != "verified-match" for row in rows)


run(check)
