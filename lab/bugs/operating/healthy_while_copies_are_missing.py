#!/usr/bin/env python3
"""`status` says `healthy` just after a dead server returns, while it holds nothing and every group lacks a copy.

Promise: P55 (docs/operating/monitoring.md: `healthy`, and exit 0, only if every group has a leader and all its copies).
docs/operating/restart.md and runbooks/server-down.md take the first `healthy` as leave to stop the next server.

Steps:
  1. Four servers. Kill s4, and wait until it counts as dead, so that groups are down to three copies.
  2. Start s4 again, and ask another server for the status until all groups have four copies.

Expected: `degraded` until the copies are back.
Got: `healthy` for a second or two, with s4 `up`, no replica on it and three copies of each group. Then `degraded`
again, with "Stop no other server until this clears".

Cause: Diagnosis.checkServer goes by who answers now, while Diagnosis.expectedCopies (VoterPolicy) goes by the metadata,
in which the server is still marked as down.

It showed in 5 of 5 returns.
With --control s4 is restarted before it counts as dead.
"""

import sys
import time

from common import give_up
from rig import Rig, until

control = "--control" in sys.argv

with Rig(4, "300m") as rig:

    def status():
        return rig.must("GET", "/v1/status")

    rig.must("PATCH", "/v1/settings", {"dead_after_s": 600 if control else 5})
    for _ in range(2):
        rig.kill(4)
        if not control:
            until(
                lambda: any(one["name"] == "s4" and one["replicas"] == 0 for one in status()["servers"]), "s4's death"
            )
        rig.start(4)
        began, last = time.time(), None
        while last != ("healthy", 4):
            now = status()
            seen = now["health"], min(group["copies"] for group in now["groups"])
            if seen != last:
                print(f"{time.time() - began:5.1f} s: {seen[0]}, with at least {seen[1]} copies")
            if seen[0] == "healthy" and seen[1] < 4:
                print([(one["name"], one["state"], one["replicas"]) for one in now["servers"]], now["problems"])
                sys.exit(1)
            if time.time() - began > 100:
                give_up("s4 did not get its copies back")
            last = seen
            time.sleep(0.02)
