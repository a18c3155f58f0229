#!/usr/bin/env python3
"""When two more apps open watches, every running watch of the first app goes blind for good, on a healthy, idle server.

Promise: P100 (docs/apps/watches.md: a saved reading is sent within 1 s, and a watch past the memory for requests
gets a 429), and P68 (docs/reference/limits.md: only an app over its share loses).

Steps: one server with 256 MB, and 5,000 gauges. An app opens 50 watches of them, each with its own threshold, and
all are accepted. Two other apps do the same, and get 429s for some. Wait 30 s, and push a flood. With --control
there are no other apps.

Expected: the newcomers are refused in time, or some of the first app's watches end with a 429 and the rest see. Got:
none ends, all 50 say `complete: false` for as long as the others stay, and none is told of the flood. `status` says
`healthy`.

Cause: ByteBudget's shares are of what the others leave, so the later apps' watches shrink the first app's LARGE
share to under what its groups already hold. Each whole search then fails in QueryExecution.holdRows, and
WatchGroup.fail keeps the members after any OVER_QUOTA, as if it would pass. Unlike in grown_watches_stay_blind.py,
no charge is forced here.

How often: every run. A larger heap takes more watches in proportion.
"""

import collections
import time

from common import CONTROL, Lone, WatchReader, now, require, run, send

BOX = "kind=river-gauge&bbox=-1,51,1,52"


def check():
    with Lone(heap="256m") as rig:
        rig.register(
            [
                {
                    "id": f"gauge-{i}",
                    "kind": "river-gauge",
                    "lat": 51.1 + i // 100 * 0.005,
                    "lon": i % 100 * 0.005,
                    "reads_per_hour": 0,
                }
                for i in range(5000)
            ]
        )

        def watch(app):
            key, reader = rig.key(app, queries_per_s=100), WatchReader()
            reader.start()
            for i in range(50):
                reader.add(send("GET", f"/v1/watch?{BOX}&gte={1 + i / 100}", key))
            print(f"{app} has opened its watches:", dict(collections.Counter(reader.states.values())))
            return reader

        first = watch("alerts")
        require("seeing" in first.states.values(), "no watch began")
        for app in [] if CONTROL else ["second", "third"]:
            watch(app)
        blind = []
        for seconds in (15, 30, 45):
            time.sleep(15)
            states = collections.Counter(first.states.values())
            blind.append(states["blind"])
            print(
                f"{seconds} s later: the watches of alerts are {dict(states)};",
                rig.call("GET", "/v1/status")[1].get("health"),
            )
            if seconds == 30:
                rig.must("POST", "/v1/readings", [{"id": "gauge-1", "value": 7.25, "taken_at": now()}])
        print("Those that were told of a flood pushed 15 s ago:", len(first.alerted))
        return min(blind) > 0


run(check)
