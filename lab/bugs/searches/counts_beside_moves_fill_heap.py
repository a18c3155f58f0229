#!/usr/bin/env python3
"""City-wide counts, while sensors move, fill the heap until the server exits.

Promise: P149 (docs/reference/limits.md: requests hold at most a quarter of the heap) and P67 (a filling heap is
named in `status`, and searches go on). A server must not crash.

Steps: one server with a heap of 600 MB, no fault. 3,000 air monitors ride on buses, and one bulk request updates
their places every 5 s. An app with no key asks for `mode=count` with no area, one request at a time, for the
threshold of a slider. With --control, the monitors move as before, and the threshold is always the same.

Expected: every count is answered, and the server stays up.
Got: OutOfMemoryError, and the process exits, after about 1,600 counts.

Cause: LocalParts.totals, a SingleFlightCache, shares a count's ShardPart for 100 ms, but removes nothing until it
has 4,096 keys. A key is the whole query, so each range, `at` or `where` has its own. Each part holds a copy of every
step that a sensor of the shard made in the last 10 s (Movers.within), which no budget counts. The counts may be
hours apart, and every replica that serves them is exposed alike.

How often: every run. On three servers, with a client that failed over, two had exited after 66 s.
"""

import random
import threading
import time

from common import CONTROL, Lone, require, run


def check():
    with Lone() as rig:
        buses = [
            {
                "id": f"bus{i}",
                "kind": "air-monitor",
                "reads_per_hour": 0,
                "lat": random.uniform(51.4, 51.6),
                "lon": random.uniform(-0.3, 0),
            }
            for i in range(3000)
        ]
        rig.must("POST", "/v1/sensors", buses)
        done = threading.Event()

        def drive():
            while not done.wait(5):
                for bus in buses:
                    bus["lat"] += random.uniform(-0.0004, 0.0004)
                rig.call("POST", "/v1/sensors", buses)

        threading.Thread(target=drive, daemon=True).start()
        time.sleep(12)
        began, answered, server = time.time(), 0, rig.processes[1]
        while time.time() - began < 180 and server.poll() is None:
            status, _ = rig.call(
                "GET",
                f"/v1/search?kind=air-monitor&mode=count&gte={12 if CONTROL else answered / 100}",
                headers={},
                timeout=20,
            )
            answered += status == 200
            time.sleep(0.005)
        done.set()
        print(
            f"{answered} counts were answered in {time.time() - began:.0f} s. The server's exit code is {server.poll()}."
        )
        print(*[line for line in open(rig.folder + "/1.log") if "OutOfMemory" in line or "heap" in line][:3])
        require(answered >= 2500 or server.poll() is not None, "too few counts")
        return server.poll() is not None


run(check)
