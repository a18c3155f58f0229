#!/usr/bin/env python3
"""Following the advice of `status` on two returned old servers makes the healthy, real cluster discard its data.

Promises: P4 (docs/reference/guarantees.md: after a recovery, "later writes are as safe as the copies that are left,
even if the lost servers come back") and P84 (a removed server takes no part). Only runbooks/no-leader.md
warns of this advice.

Steps: s2 and s3 are lost. Recover on s1, add s4 and s5, remove s2 and s3, and save a sensor on all three copies.
While those three are out of reach (paused here), s2 and s3 boot. With the old token, their `status` advises `servers
recover --lost s1`. Run that, in the folder that has the first recovery's `recovered.token`. The real servers then
come back.
Expected: the command refuses, or the real cluster ignores the two servers that it has written off and removed.
Got: s1 sets its data aside, and refuses the real token. Complete answers of s1, s4 and s5 all lack the sensor.

Cause: Recoveries.cluster takes the epoch from the wall clock, and Epochs lets any higher epoch win, whoever brings it.
How often: 2 of 2 runs. --control does not follow the advice.

Adapted set-up: s1 is rescued into a new cluster of s1, s4 and s5.
"""

import json
import re
import time

import successor
from common import CONTROL, DOCK, Cluster, verdict, within

REAL = [1, 4, 5]

with Cluster(3) as rig:
    rig.must("PUT", "/v1/sensors/before", DOCK)
    time.sleep(2)
    rig.kill(2, 3)
    time.sleep(3)
    old_token = rig.token
    successor.replace(rig, 1, into=REAL)
    rig.full_copies()
    rig.must("PUT", "/v1/sensors/after", DOCK)

    for n in REAL:
        rig.signal(n, "STOP")
    for n in (2, 3):
        rig.start(n)
    new_token, rig.token = rig.token, old_token
    rig.listening(2, 3)
    advice = within(20, lambda: re.search(r"harbinger (servers recover --lost s1)\b(?!,)", json.dumps(rig.status(2))))
    print("`status` advises:", advice and advice[0])
    if advice and not CONTROL:
        code, said = rig.command(*advice[1].split(), server=2)
        print("It exits with", code, "\n" + "\n".join(line for line in said.splitlines() if "goes on from" not in line))
    rig.token = new_token
    for n in REAL:
        rig.signal(n, "CONT")

    time.sleep(25)
    faults = []
    for n in REAL:
        rows = within(5, lambda: rig.rows(n))
        status, reply = rig.call("GET", "/v1/sensors/after", server=n, timeout=10)
        print(f"s{n}: a complete answer lists {rows and sorted(rows)}; a look-up with the real token gets {status}")
        if not rows or "after" not in rows or status != 200:
            faults.append(f"s{n} no longer serves the sensor that was saved on three copies")
    verdict(faults)
