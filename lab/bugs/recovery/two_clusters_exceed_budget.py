#!/usr/bin/env python3
"""A gateway that restarts obeys the old cluster again, so two clusters spend one sensor's budget.

Promises: P3 and P33 (docs/reference/guarantees.md: no sensor has over 30 contacts in any hour; a bucket of 3 gains
one every 130 s). Only runbooks/no-leader.md admits it. docs/known-issues.md says that gateways refuse the
old cluster.

Steps: lose three of four servers, and recover on s1 with --old-cluster-stopped. The three boot again, cut off from
s1. An app searches on each side. The gateway restarts while s1 is paused for 25 s.
Expected: the reads that the device sees keep to one bucket.
Got: 4 reads in 43 s. With --hour, 31 contacts in 38 minutes.

Cause: Relay keeps the highest generation only in memory, and has no limit of its own for a sensor.
How often: one run of each sort. It takes 7 minutes, since the first read after a recovery waits 260 s. --hour takes
42 minutes, and restarts the gateway every five or so. With --control the gateway does not restart.

Adapted set-up: five servers, since a rescue needs two folders. s1 and s5 are rescued into a new cluster, whose credentials the gateway gets.
"""

import sys
import threading
import time

import successor
from common import CONTROL, Cluster, verdict

LONG = "--hour" in sys.argv
STRICT = "/v1/search?kind=bike-dock&gte=5&confidence=1&wait_ms=500"
OLD = [2, 3, 4]


def keep_asking(rig, server):
    while True:
        rig.call("GET", STRICT, server=server, headers={}, timeout=10)
        time.sleep(0.3)


def restart_gateway(rig):
    """The survivor is away for some seconds too, as when the two share a power supply."""
    rig.signal(1, "STOP")
    if not CONTROL:
        successor.restart_gateway(rig)
    time.sleep(25)
    rig.signal(1, "CONT")


with Cluster(5) as rig:
    rig.full_copies()
    rig.must("PATCH", "/v1/settings", {"app_reads_per_hour": 30})
    rig.start_gateway({"dock": 7})
    rig.must("PUT", "/v1/sensors/dock", {"kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": 0.1})
    time.sleep(2)
    rig.kill(*rig.servers)
    successor.replace(rig, 1, 5, into=[1])
    recovered = time.time()
    for n in OLD:
        rig.start(n)
    for n in (1, 2):
        threading.Thread(target=keep_asking, args=(rig, n), daemon=True).start()

    contacts = rig.contacts["dock"]
    for at in [40, 370, 700, 1030, 1360, 1690, 1900, 2300] if LONG else [285]:
        time.sleep(max(0, recovered + at - time.time()))
        restart_gateway(rig)
        time.sleep(15)
        print(len(contacts), "contacts, in seconds since the recovery:", [round(t - recovered) for t in contacts])
        if len(contacts) > 30:
            break
    faults = [f"{len(contacts)} contacts in {contacts[-1] - contacts[0]:.0f} s"] if len(contacts) > 30 else []
    faults += [
        f"{b - a + 1} reads in {contacts[b] - contacts[a]:.0f} s"
        for a in range(len(contacts))
        for b in range(a, len(contacts))
        if b - a + 1 > 3 + (contacts[b] - contacts[a] + 10) / 130
    ][:1]
    if not any(at > recovered for at in contacts):
        faults.append("no read arrived after the recovery")
    verdict(faults)
