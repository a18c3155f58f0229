#!/usr/bin/env python3
"""Ordinary pushes under the operator's token get `status` and the revocation of a key refused with 429.

Promise: P68 (the operator has reserved room), P55. docs/reference/pushes.md: only the operator's token can push for
a sensor that has no gateway.

Steps: 1,400 connections with the token each push 100 good readings at a time, wait for the reply and obey
Retry-After. The operator asks for `status` and the settings, and revokes a key. With --control there are 400.

Expected, as in 0.3.0: some pushes get a 429, and the operator's own routes are served. Got: 429s for those too.

Cause: Dispatcher.serveBlocking now gives the reserve by caller alone, and HandlerSlots lets the operator take all
1,024 slots on any route. Nothing is kept for the routes that only the operator may use.
"""

import collections
import http.client
import multiprocessing
import threading
import time

from common import CONTROL, Lone, now, require, run
from rig import BASE

PROCESSES, THREADS, SECONDS = 4, 100 if CONTROL else 350, 25


def source(key):
    """Each thread pushes 100 good readings, waits for the reply, and obeys Retry-After."""
    end = time.time() + SECONDS

    def push():
        connection = http.client.HTTPConnection("127.0.0.1", BASE + 1, timeout=40)
        while time.time() < end:
            taken = now()
            try:
                connection.request(
                    "POST",
                    "/v1/readings",
                    "".join(f'{{"id":"bay-{i}","value":1,"taken_at":"{taken}"}}\n' for i in range(100)).encode(),
                    key,
                )
                reply = connection.getresponse()
                reply.read()
                time.sleep(float(reply.getheader("Retry-After", 0)))
            except (OSError, http.client.HTTPException):
                connection.close()

    for _ in range(THREADS):
        threading.Thread(target=push).start()
        time.sleep(1 / THREADS)


def check():
    with Lone(heap="900m") as rig:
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
                for i in range(100)
            ]
            + [{"id": "weir", "kind": "river-gauge", "lat": 51.5, "lon": 0, "gateway": "g", "reads_per_hour": 0}]
        )
        busy = {"Authorization": "Bearer " + rig.token}
        calls = {
            "status": lambda: rig.call("GET", "/v1/status"),
            "revoking a key": lambda: rig.call("DELETE", "/v1/keys/leaked"),
            "the settings": lambda: rig.call("GET", "/v1/settings"),
        }
        rig.key("leaked", queries_per_s=1)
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
