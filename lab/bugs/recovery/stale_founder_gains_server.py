#!/usr/bin/env python3
"""A founder on an old copy that has gained one new server never gives way, and the sound servers then answer from
its history.

Promises: P2 and P4 (docs/reference/guarantees.md). The known founders-old-disk ends when the others return. This
does not.

Steps: grow from s1 to three servers, and save a sensor. All stop. s1 starts with no seeds, on a copy of its folder
from when it was alone. A new, empty s4 joins it. Then s2 and s3 start on their sound folders.
Expected: s1 sets its folder aside, as it does with --control, which starts no s4.
Got: a minute later there are two clusters, s1+s4 and s1+s2+s3. Complete answers from all four servers lack the sensor.

Cause: LoneStart.lookLater and LoneStart.question act only while isAlone(). Both histories have one cluster id and
one generation.
How often: 2 of 2 runs.
"""

import shutil
import time

from common import CONTROL, DOCK, Cluster, verdict, within
from rig import until

with Cluster(1) as rig:
    rig.must("PUT", "/v1/sensors/alone", DOCK)
    rig.signal(1, "STOP")
    shutil.copytree(rig.folder + "/data1", rig.folder + "/copy")
    rig.signal(1, "CONT")
    rig.servers = [1, 2, 3]
    rig.kill(1)  # A cluster of one grows only once its command line names another server.
    rig.start(1, seeds=[1, 2, 3])
    until(lambda: rig.command("servers", "recover")[0] == 0, "s1 to go on")
    for n in (2, 3):
        rig.start(n)
    rig.full_copies()
    rig.must("PUT", "/v1/sensors/grown", DOCK)
    time.sleep(2)
    rig.kill(*rig.servers)

    shutil.rmtree(rig.folder + "/data1")
    shutil.copytree(rig.folder + "/copy", rig.folder + "/data1")
    rig.start(1, seeds=[])
    rig.listening(1)
    within(20, rig.rows)
    if not CONTROL:
        rig.start(4)
        rig.servers.append(4)
        within(40, lambda: len(rig.status().get("servers", [])) == 2)
    for n in (2, 3):
        rig.start(n)
    rig.listening(2, 3)
    within(60, lambda: all("grown" in (rig.rows(n) or {}) for n in rig.servers))
    faults = []
    for n in rig.servers:
        rows, status = rig.rows(n), rig.status(n)
        print(f"s{n}:", status.get("health"), [s["name"] for s in status.get("servers", [])], rows and sorted(rows))
        if rig.processes[n].poll() is not None:
            faults.append(f"s{n} has halted")
        elif rows is not None and "grown" not in rows:
            faults.append(f"a minute after s2 and s3 are back, a complete answer of s{n} lacks `grown`")
    verdict(faults)
