#!/usr/bin/env python3
"""About 70 ordinary counts end a server whose replicas are within their allowance of heap.

Promise: P67 (docs/reference/limits.md, "Heap thresholds"): replicas may take 60% of the heap. Past that writes are
refused, and "searches, removals and other changes go on". A server must not crash.

Steps: one server with a heap of 500 MB, no fault. Register air monitors until the first is refused or there are
430,000, which is about 97% of the allowance, so `status` warns. One in twenty has a reading. An app with no key then
asks for counts, one at a time: 32 ranges for ten minutes ahead, 16 for half an hour ahead, and 32 for now. With
--control, the range is always the same.

Expected: every count is answered or refused, and the server stays up.
Got: the replicas' share rises past 150% of the allowance with no write at all. Then the process exits with
OutOfMemoryError.

Cause: Footprint admits sensors at 64 bytes of cached forecasts each. CachedChances.hasRoom lets those grow to 400
bytes whatever the heap holds, and ChanceCache.newColumns exempts the present's columns, which add 264 more. So
searches can double what a sensor takes. The heap guard sees that, but can only refuse writes. Nothing is freed for
an hour or more (CachedChances.tidy).

How often: every run.
"""

import random
import time

from common import CONTROL, Lone, push, run


def check():
    with Lone(heap="500m") as rig:
        server = rig.processes[1]

        def show(when):
            state = rig.call("GET", "/v1/status", timeout=5)[1]
            print(
                when,
                state.get("sensors"),
                "sensors,",
                state.get("health"),
                [problem["what"] for problem in state.get("problems", [])],
            )

        for batch in range(43):
            ids = [f"{batch}-{i}" for i in range(10_000)]
            rows = [
                {
                    "id": id,
                    "kind": "air-monitor",
                    "reads_per_hour": 0,
                    "lat": random.uniform(51, 52),
                    "lon": random.uniform(-1, 0),
                }
                for id in ids
            ]
            if rig.call("POST", "/v1/sensors", rows)[0] != 200:
                break
            push(rig, {id: random.randrange(5, 40) for id in ids[::20]}, ago=60)
        time.sleep(10)
        show("Before any search:")
        asked = [
            (low, later) for ranges, later in ((32, "&in_s=600"), (16, "&in_s=1800"), (32, "")) for low in range(ranges)
        ]
        unanswered = False
        for number, (low, later) in enumerate(asked, 1):
            low = 12 if CONTROL else low
            if not rig.call(
                "GET", f"/v1/search?kind=air-monitor&mode=count&gte={low}&lte={low + 10}{later}", headers={}, timeout=30
            )[0]:
                print(f"Count {number} got no reply in 30 s.")
                unanswered = True
                break
            if number % 16 == 0:
                show(f"After {number} counts:")
        time.sleep(10)
        print(
            f"The server's exit code is {server.poll()}.",
            *[line for line in open(rig.folder + "/1.log") if "OutOfMemory" in line][:1],
        )
        return server.poll() is not None or unanswered


run(check)
