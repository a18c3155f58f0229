#!/usr/bin/env python3
"""Lists of gateways that are sent to different servers at once pass the cluster's limit of 20,000 together.

Promise: docs/reference/limits.md (20,000 gateways in a cluster), which guards P67.

Steps: three servers. Each is sent its own list of 15,000 gateways at the same moment. With --control, one after
another.

Expected: one 200 and two 400s. Got: two or three 200s, and 30,000 or 45,000 gateways.

Cause: GatewayWrite.of counts on the sender's copy of the metadata, and the write is not conditional on that count.
It is a race, so one pass proves no fix.
"""

from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Several, run


def check():
    with Several(3, heap="400m") as rig:

        def load(n):
            return rig.call("POST", "/v1/gateways", [{"id": f"g{n}-{i}"} for i in range(15_000)], server=n)[0]

        with ThreadPoolExecutor(1 if CONTROL else 3) as pool:
            print("Statuses:", list(pool.map(load, rig.servers)))
        count = len(rig.must("GET", "/v1/gateways")["gateways"])
        print("Gateways:", count)
        return count > 20_000


run(check)
