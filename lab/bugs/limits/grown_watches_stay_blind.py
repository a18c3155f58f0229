#!/usr/bin/env python3
"""After sensors are added under an app's watches, all of them stay blind for good on a healthy, idle server.

Promise: P100 (docs/apps/watches.md: a saved reading is sent within 1 s), and that page's limits: a watch past the
memory for requests gets a 429, and "half of the quota is always left for searches". Also P28 (outside faults,
answers are whole).

Steps: one server with 256 MB. One app opens 100 watches of a region with 1,000 gauges, each with its own threshold;
its quota allows 2,000. The operator registers 8,000 more gauges there, 200 at a time. Wait 40 s, and push a flood.
With --control all 9,000 are registered first: the watches that do not fit then get a 429, and the others work.

Expected: some watches end with a 429, and the rest see. Got: none ends, all 100 say `complete: false` without end,
none is told of the flood, and the app's own search of the region gets a 429. `status` says `healthy`. Our clients do
not restart such a watch.

Cause: WatchGroup.admit forces a grown scope's bytes past the STANDING share (three eighths), until the app holds the
LARGE share (four eighths). Each group's whole search then fails in QueryExecution.holdRows, and WatchGroup.fail
keeps the members after any OVER_QUOTA, as if it would pass. `wholeIsDue` stays set, so no incremental search is
tried either. Nothing frees the memory.

How often: every run. A larger heap takes more watches in proportion.
"""

import collections
import os
import time

from common import CONTROL, Lone, WatchReader, now, run, send

WATCHES, SENSORS = int(os.environ.get("WATCHES", 100)), 9000
BOX = "kind=river-gauge&bbox=-1,51,1,52"


def check():
    with Lone(heap="256m") as rig:
        key = rig.key("alerts", queries_per_s=1000)
        rows = [
            {
                "id": f"gauge-{i}",
                "kind": "river-gauge",
                "lat": 51.1 + i // 100 * 0.005,
                "lon": i % 100 * 0.005,
                "reads_per_hour": 0,
            }
            for i in range(SENSORS)
        ]
        rig.register(rows if CONTROL else rows[:1000])
        reader = WatchReader()
        reader.start()
        for i in range(WATCHES):
            reader.add(send("GET", f"/v1/watch?{BOX}&gte={1 + i / 100}", key))

        def show(when):
            states = collections.Counter(reader.states.values())
            search = rig.call("GET", f"/v1/search?{BOX}&gte=1&wait_ms=0", headers=key)[0]
            health = rig.call("GET", "/v1/status")[1].get("health")
            print(
                f"{when}: watches {dict(states)}; the app's search {search}; {health}; held {rig.metric('http_held_bytes')}"
            )
            return states["blind"]

        show("At first")
        for start in range(1000, SENSORS, 200):
            rig.register(rows[start : start + 200])
            time.sleep(0.6)
        blind = []
        for seconds in range(10, 41, 10):
            time.sleep(10)
            blind.append(show(f"{seconds} s after the last registration"))
        rig.must("POST", "/v1/readings", [{"id": "gauge-1", "value": 7.25, "taken_at": now()}])
        time.sleep(12)
        blind.append(show("12 s after a flood was pushed"))
        print("Watches that were told of it:", len(reader.alerted), rig.ended() or "")
        return min(blind) > 0 or bool(rig.ended())


run(check)
