#!/usr/bin/env python3
"""Many simultaneous listings of gateways by the operator end a server with an OutOfMemoryError.

Promise: P149 (requests hold at most a quarter of the heap, and past that get a 429).

Steps: one server with 256 MB, and the 20,000 gateways that are allowed. Send 200 `GET /v1/gateways` at once, and then
as many `GET /v1/usage`, three times over. With --control, four at once.

Expected: 200s and 429s. Got: the server exits.

Cause: these replies are charged only once they are made. Only the pages of sensors and features call Request.hold.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Lone, run

AT_ONCE = 4 if CONTROL else 200


def check():
    with Lone(heap="256m") as rig:
        rig.must("POST", "/v1/gateways", [{"id": f"gateway-{i}"} for i in range(20_000)])
        for path in ["/v1/gateways", "/v1/usage"] * 3:
            with ThreadPoolExecutor(AT_ONCE) as pool:
                statuses = pool.map(lambda target: rig.call("GET", target, timeout=20)[0], [path] * AT_ONCE)
                print(path, dict(collections.Counter(statuses)))
            time.sleep(1)
            if words := rig.ended():
                print(words)
                return True
        return False


run(check)
