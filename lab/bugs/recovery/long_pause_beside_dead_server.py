#!/usr/bin/env python3
"""Two sound servers of three stop for good, if one of them was paused for over 30 s when the third died.

Promises: P50 and P53 (docs/operating/start-a-cluster.md: "Three servers survive the loss of one").
docs/reference/recovery.md has a pause matter only if all the servers that hold the metadata were away.

Steps: s2 is paused for 33 s. Meanwhile s3 dies. s1 runs all along, and no server restarts.
Expected: s1 and s2 serve once s2 wakes, as 0.3.0 does, and as with --control, whose pause takes 25 s.
Got: no group has a leader 90 s later. `servers recover` refuses, and `status` advises a forced recovery, which replaces
the token, revokes the push keys and spends every budget.

Cause: LongPause ends only on an answer from a server that serves, or from every holder. s1 hears no leader without
s2, so its answer does not count, though a seat that ran all along rules out a recovery (ControlSeats.doubtOfRecovery).
After 5 s s2 puts its replicas behind the restart gate, which needs s3.
"""

import time

from common import CONTROL, DOCK, Cluster, verdict, within

with Cluster(3) as rig:
    rig.full_copies()
    rig.must("PUT", "/v1/sensors/a", DOCK)
    rig.signal(2, "STOP")
    time.sleep(1)
    rig.kill(3)
    time.sleep(24 if CONTROL else 32)
    rig.signal(2, "CONT")

    if within(90, lambda: rig.rows(1) and rig.call("PUT", "/v1/sensors/b", DOCK)[0] == 200):
        verdict([])
    print(rig.command("status")[1])
    print(rig.command("servers", "recover")[1])
    verdict(["s1 and s2 run, and take no write and give no complete answer 90 s after the pause"])
