#!/usr/bin/env python3
"""Bad polygons of under 4 KiB, sent with no key and within the quota, hold up another app's searches for seconds.

Promise: P148 (docs/apps/shapes.md: shapes of over 128 points are handled on separate threads, and hold up no other
search), and P68 (docs/reference/limits.md: apps share each loop's time evenly, the one over its share gets a 429,
and no search waits over 3.5 s).

Steps: 900 connections with no key each POST, at most once a second, a ring of 3,943 bytes and about 580 points that
comes back to its centre after each petal. An app with a key makes two tiny searches a second. With --control the
same body has 200 spaces more.

Expected, and got with --control: the app's median is 0.01 s, and the strangers get 429s.
Got: a median of 2 s and up to 5.4 s, and not one 429 for the strangers.

Cause: ShapeIntake.read checks a body of up to 4 KiB on the event loop, outside the FairQueue, taking it for "about a
hundred points". It can hold 600, and IsValidOp's time is quadratic (about 25 ms here). Refused shapes are not
cached, and no line is charged.

How often: every run.
"""

import collections
import http.client
import math
import os
import statistics
import threading
import time

from common import CONTROL, Lone, compact, require, run
from rig import BASE

CLIENTS, SECONDS = int(os.environ.get("CLIENTS", 900)), 25


def flower():
    """One ring that comes back to its centre after each petal."""
    tips = sorted(
        ((x, y) for x in range(-9, 16) for y in range(-9, 16) if math.gcd(x, y) == 1),
        key=lambda p: math.atan2(p[1], p[0]),
    )
    ring = []
    for one, other in zip(tips[::2], tips[1::2]):
        ring += [(0, 0), one, other]
    return {"type": "Polygon", "coordinates": [ring + ring[:1]]}


def check():
    body = compact({"intersects": flower()})
    require(len(body) <= 4096, f"the body has {len(body)} bytes")
    body += " " * 200 * CONTROL
    with Lone() as rig:
        rig.register([{"id": "bay", "kind": "parking-bay", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}])
        key = rig.key("app", queries_per_s=100)
        path, plain = (
            "/v1/search?kind=parking-bay&gte=1&mode=count",
            "/v1/search?kind=parking-bay&gte=1&lat=51.5&lon=-0.12&radius=100&wait_ms=0",
        )
        for _ in range(20):
            start = time.time()
            answer = rig.call("POST", path, body, headers={})
            took = time.time() - start
            rig.must("GET", plain, headers=key)
        print(f"One body of {len(body)} bytes takes {took * 1000:.0f} ms, and gets a {answer[0]}.")
        statuses, end = collections.Counter(), time.time() + SECONDS

        def stranger(number):
            connection = http.client.HTTPConnection("127.0.0.1", BASE + 1, timeout=30)
            while time.time() < end:
                start = time.time()
                try:
                    connection.request("POST", path, body.encode())
                    reply = connection.getresponse()
                    reply.read()
                    statuses[reply.status] += 1
                except (OSError, http.client.HTTPException):
                    statuses["no reply"] += 1
                    connection.close()
                time.sleep(max(0, start + 1 - time.time()))

        results = []

        def search():
            start = time.time()
            results.append((rig.call("GET", plain, headers=key, timeout=30)[0], time.time() - start))

        threads = [threading.Thread(target=stranger, args=[i]) for i in range(CLIENTS)]
        for thread in threads:
            thread.start()
            time.sleep(1 / CLIENTS)
        time.sleep(5)
        while time.time() < end - 5:
            threads.append(threading.Thread(target=search))
            threads[-1].start()
            time.sleep(0.5)
        [thread.join() for thread in threads]
        times = [took for _, took in results]
        print("The requests without a key:", dict(statuses))
        print(
            f"The other app's searches: {dict(collections.Counter(s for s, _ in results))}, median {statistics.median(times):.2f} s, longest {max(times):.2f} s"
        )
        return statistics.median(times) > 1


run(check)
