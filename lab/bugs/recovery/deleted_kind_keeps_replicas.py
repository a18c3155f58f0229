#!/usr/bin/env python3
"""A deleted kind's replicas are deleted and rebuilt every 10 s without end. They fail a health check, and use up the
room for kinds.

Promises: P50, P55 and P56 (openapi.yaml, `/readyz?caught_up`; docs/reference/limits.md, when new kinds are refused).

Steps: no fault. Three servers that started some seconds apart. Add and delete one kind, up to 80 times, and wait a
minute. One deletion is enough for the loop; the many are to show what it costs in a heap of 160 MB.
Expected: the cluster is as it was, as with --control, which deletes nothing.
Got: `status` says healthy with 21 replicas each. But one in 15 checks of `/readyz?caught_up=true` fails, the servers
log 19 lines a second, and a new kind gets a 503, "no more kinds fit in the heap".

Cause: ClusterMembership.dropAbandonedGroups runs on each server's own 10 s timer. The other two still lead the
group, and install the replica again.
How often: the failed checks in 3 of 3 runs, and the rest in 2 of them.
"""

import time

from common import CONTROL, Cluster, verdict

NOISE = {"family": "continuous", "unit": "dB", "min": 0, "max": 140}

with Cluster(3, heap="160m") as rig:
    rig.kill(*rig.servers)
    for n in rig.servers:
        rig.start(n)
        time.sleep(3.3)
    rig.heal()

    faults = []
    for i in range(0 if CONTROL else 80):
        if rig.call("PUT", "/v1/kinds/noise", NOISE)[0] != 200:
            print(f"Refused after {i} deletions")
            break
        rig.must("DELETE", "/v1/kinds/noise")
    time.sleep(40)
    logged = sum(rig.read(f"{n}.log").count("\n") for n in rig.servers)
    checks = [
        rig.call("GET", "/readyz?caught_up=true", server=n)[0]
        for _ in range(200)
        for n in rig.servers
        if not time.sleep(0.03)
    ]
    print("Lines logged meanwhile:", sum(rig.read(f"{n}.log").count("\n") for n in rig.servers) - logged)
    if failed := sum(status != 200 for status in checks):
        faults.append(f"{failed} of {len(checks)} checks of /readyz?caught_up fail")
    status, reply = rig.call("PUT", "/v1/kinds/noise", NOISE)
    if status != 200:
        faults.append(f"a minute later, a new kind gets a {status}: {reply.get('detail')}")
    print(rig.command("status")[1])
    verdict(faults)
