#!/usr/bin/env python3
"""The ordinary pushes of 400 sources take all the memory for requests, and get a quiet app and `/metrics` refused with 429.

Promise: P68 (only callers over their share get a 429).

Steps: those of many_sources_take_all_slots.py, on a heap of 256 MB, with 400 keys and 300 readings in each push.
With --control the connections share one key.

Expected: only the busy sources are refused. Got: 429s for callers that have no other request under way.

Likely cause: in ByteBudget each caller's share is of what the others leave, so enough callers use it all up. HandlerSlots now
assures each caller of a few slots, but nothing assures it of the memory for them.
"""

import collections
import http.client
import multiprocessing
import random
import threading
import time

from common import CONTROL, Lone, now, require, run
from rig import BASE

PROCESSES, THREADS, SECONDS = 4, 250, 25
SOURCES = 1 if CONTROL else 400


def source(keys):
    """Each thread pushes 100 good readings, waits for the reply, and obeys Retry-After."""
    end = time.time() + SECONDS

    def push(key):
        connection = http.client.HTTPConnection("127.0.0.1", BASE + 1, timeout=40)
        while time.time() < end:
            taken = now()
            try:
                connection.request(
                    "POST",
                    "/v1/readings",
                    "".join(f'{{"id":"bay-{i}","value":1,"taken_at":"{taken}"}}\n' for i in range(300)).encode(),
                    key,
                )
                reply = connection.getresponse()
                reply.read()
                time.sleep(float(reply.getheader("Retry-After", 0)))
            except (OSError, http.client.HTTPException):
                connection.close()

    for n in range(THREADS):
        threading.Thread(target=push, args=[random.choice(keys)]).start()
        time.sleep(1 / THREADS)


def check():
    with Lone(heap="256m") as rig:
        rig.add_gateway()
        rig.register(
            [
                {
                    "id": f"bay-{i}",
                    "kind": "parking-bay",
                    "lat": 51.5,
                    "lon": i * 1e-4,
                    "gateway": "g",
                    "reads_per_hour": 0,
                }
                for i in range(300)
            ]
            + [{"id": "weir", "kind": "river-gauge", "lat": 51.5, "lon": 0, "gateway": "g", "reads_per_hour": 0}]
        )
        busy = [rig.key(f"busy-{n}", push="g") for n in range(SOURCES)]
        quiet, app = rig.key("quiet", push="g"), rig.key("app", queries_per_s=100)

        def reading():
            return [{"id": "weir", "value": 1, "taken_at": now()}]

        calls = {
            "the operator's GET of a sensor": lambda: rig.call("GET", "/v1/sensors/weir"),
            "the operator's GET of the kinds": lambda: rig.call("GET", "/v1/kinds"),
            "the operator's push": lambda: rig.call("POST", "/v1/readings", reading()),
            "another source's push": lambda: rig.call("POST", "/v1/readings", reading(), headers=quiet),
            "an app's GET of a sensor": lambda: rig.call("GET", "/v1/sensors/weir", headers=app),
            "an app's search": lambda: rig.call("GET", "/v1/search?kind=parking-bay&gte=1&wait_ms=0", headers=app),
            "/metrics": lambda: rig.call("GET", "/metrics", headers={}),
        }
        require(all(call()[0] == 200 for call in calls.values()), "a request failed beforehand")
        sources = [multiprocessing.Process(target=source, args=[busy], daemon=True) for _ in range(PROCESSES)]
        [process.start() for process in sources]
        statuses, end = collections.defaultdict(collections.Counter), time.time() + SECONDS - 2
        time.sleep(3)
        while time.time() < end:
            for name, call in calls.items():
                statuses[name][call()[0]] += 1
                time.sleep(0.03)
        [process.terminate() for process in sources]
        for name, counts in statuses.items():
            print(f"{name}: {dict(counts)}")
        return any(counts[429] for counts in statuses.values())


run(check)
