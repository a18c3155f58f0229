#!/usr/bin/env python3
"""While sensors keep moving between shards, a healthy cluster gives incomplete counts.

Promise: P28 (docs/reference/guarantees.md: a sensor that moves during a search leaves it complete).

Steps: three servers, no fault. 20,000 sensors in about 30 shards. Sixteen writers each keep moving 20 more, all over
the city. An app counts the city for a minute. With --control, the writes move nothing.

Expected: every count is complete, and has all the sensors.

Cause: each look may meet a new move that fell between two of its parts, and MoveWatch gave up after five looks.
"""

import random
import threading
import time

from common import CONTROL, require, run
from rig import Rig


def sensors(prefix, count, draw):
    dock = {"kind": "bike-dock", "reads_per_hour": 0}
    return [
        {**dock, "id": f"{prefix}-{n}", "lon": draw.uniform(-0.2, -0.1), "lat": draw.uniform(51.45, 51.55)}
        for n in range(count)
    ]


def check():
    with Rig(3) as rig:
        rig.must("PATCH", "/v1/settings", {"shard_sensors": 1000})
        for batch in range(2):
            rig.must("POST", "/v1/sensors", sensors(f"d{batch}", 10_000, random))
        for writer in range(16):
            rig.must("POST", "/v1/sensors", sensors(writer, 20, random.Random(writer)))
        time.sleep(10)
        rig.heal()
        moves, counts, end = [], [], time.time() + 60

        def move(writer):
            while time.time() < end:
                rows = sensors(writer, 20, random.Random(writer) if CONTROL else random)
                moves.append(rig.call("POST", "/v1/sensors", rows)[0])

        for writer in range(16):
            threading.Thread(target=move, args=(writer,), daemon=True).start()
        while time.time() < end:
            counts.append(rig.must("GET", "/v1/search?kind=bike-dock&gte=5&mode=count&bbox=-1,51,0,52"))
    incomplete = sum(not count["complete"] for count in counts)
    wrong = sum(count["complete"] and count["counts"]["in_scope"] != 20_320 for count in counts)
    print(f"Of {len(counts)} counts, {incomplete} were incomplete and {wrong} wrong")
    print(f"There were {moves.count(200) / 3:.0f} moves a second")
    require(len(counts) >= 100 and moves.count(200) >= 300, "too few answers or moves")
    return wrong > 0 or incomplete > len(counts) / 1000


run(check)
