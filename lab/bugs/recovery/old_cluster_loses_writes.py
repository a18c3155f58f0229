#!/usr/bin/env python3
"""After a recovery from a minority, the lost servers boot while the survivor is away. They answer wrongly, and lose
writes.

Promises: P2, P4 and P5. docs/known-issues.md admits the first two, but not the falling `seq`.

Steps: lose three of four servers, and recover on s1. Save a sensor, and push that a dock is empty. Pause s1, and
start the others.
Expected: they wait, or their answers are incomplete and their writes refused.
Got: an app with no key gets a complete answer that lacks the sensor. The dock's `seq` falls to 1, and it is a
predicted match. `sensors put` with the old token exits with 0, and that sensor is gone once s1 is back.

Cause: ControlSeats.doubtOfRecovery waits for an absent server only in clusters of up to three.
How often: 2 of 2 runs. With --control s1 is not paused.

Adapted set-up: five servers, since a rescue needs two folders. s1 and s5 are rescued into a new cluster.
"""

import time

import successor
from common import CONTROL, DOCK, Cluster, verdict, within
from rig import until

OLD = [2, 3, 4]

with Cluster(5) as rig:
    rig.full_copies()
    rig.must("PUT", "/v1/sensors/before", DOCK)
    rig.push("before", 9)
    time.sleep(2)
    rig.kill(*OLD)
    time.sleep(3)
    old_token = rig.token
    rig.kill(1, 5)
    if successor.rescue(rig, 1)[0] != 1:
        verdict(["one folder of five was rescued"])
    successor.replace(rig, 1, 5, into=[1])
    rig.must("PUT", "/v1/sensors/after", DOCK)
    rig.push("before", 0)
    seen = until(lambda: (rows := rig.rows()) and rows["before"].get("reading"), "the new reading")

    if not CONTROL:
        rig.signal(1, "STOP")
    for n in OLD:
        rig.start(n)
    rig.listening(*OLD)
    faults = []
    if rows := within(30, lambda: rig.rows(2)):
        if "after" not in rows:
            faults.append(f"a complete answer lists only {sorted(rows)}")
        if (reading := rows["before"].get("reading")) and reading["seq"] < seen["seq"]:
            faults.append(
                f"seq fell from {seen['seq']} to {reading['seq']}, and an empty dock is a {rows['before']['label']}"
            )
    new_token, rig.token = rig.token, old_token
    code, said = rig.command(
        "sensors",
        "put",
        "late",
        "--kind",
        "bike-dock",
        "--reads-per-hour",
        "0",
        "--lat",
        "51.5",
        "--lon",
        "0.1",
        server=2,
    )
    print("`sensors put` with the old token:", code, said)
    rig.token = new_token

    rig.signal(1, "CONT")
    rig.heal()
    if code == 0 and "late" not in until(lambda: rig.rows(1), "a complete answer"):
        faults.append("the sensor that the command saved is gone once the survivor is back")
    verdict(faults)
