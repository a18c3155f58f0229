#!/usr/bin/env python3
"""A server on a copy from just after a forced recovery ignores seeds that were removed and added again, and its old
history wins.

Promises: P2, P4 and P107 (docs/reference/guarantees.md), within the assumptions: one disk of three is an old copy,
and that server's command line names both others as seeds.

Steps: s2 and s3 of three are lost for good. The operator recovers on s1, removes them, copies the folder of s1, and
adds new servers under the same names. Later all stop. s1 starts first, on that copy. s2 and s3 follow, with sound
disks.
Expected: s1 waits for its seeds, and then has every sensor, as with --control, which does not remove the lost
servers first.
Got: s1 serves alone and acknowledges a write. When the others return it does not give way: complete answers from all
three lack a sensor that was acknowledged on three copies.

Cause: LoneStart.isStranger is false for a name that the old folder knows as removed, so `doubt` does not wait for
such a seed, and `question` never sets the folder aside for it.
How often: 2 of 2 runs.

Adapted set-up: s1 is rescued into a new cluster of one, which then grows under the old names. That cluster has removed no server, so
--control changes nothing.
"""

import shutil
import sys
import time

import successor
from rig import Rig, until

SEARCH = "/v1/search?kind=bike-dock&gte=0&wait_ms=0&reject_below=0"
DOCK = {"kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": 0.1}


def listed(rig, server):
    """The ids in a complete answer, or None."""
    answer = rig.call("GET", SEARCH, server=server, timeout=15)[1]
    return sorted(row["id"] for row in answer["candidates"]) if answer.get("complete") else None


def run(rig, *words):
    until(lambda: rig.command(*words)[0] == 0, " ".join(words), 100)


with Rig(3, heap="400m") as rig:
    rig.must("PUT", "/v1/sensors/alone", DOCK)
    rig.kill(2, 3)
    successor.replace(rig, 1)
    time.sleep(2)
    rig.signal(1, "STOP")
    shutil.copytree(rig.folder + "/next/data1", rig.folder + "/copy")
    rig.signal(1, "CONT")
    copied = time.time()

    rig.servers = [1, 2, 3]
    rig.kill(1)
    successor.start(rig, 1)
    run(rig, "servers", "recover")
    for n in (2, 3):
        successor.start(rig, n)
    until(lambda: all(group["copies"] == 3 for group in rig.heal()["groups"]), "three copies")
    rig.must("PUT", "/v1/sensors/grown", DOCK)
    time.sleep(max(0, copied + 40 - time.time()))  # So that the copy counts as long stopped.
    rig.kill(*rig.servers)

    shutil.rmtree(rig.folder + "/next/data1")
    shutil.copytree(rig.folder + "/copy", rig.folder + "/next/data1")
    successor.start(rig, 1)
    until(lambda: rig.call("GET", "/readyz")[0], "s1 to listen")
    acknowledged, faults = ["alone", "grown"], []
    end = time.time() + 20
    while time.time() < end and not faults:
        if (ids := listed(rig, 1)) not in (None, acknowledged):
            faults.append(f"before s2 and s3 are back, a complete answer lists {ids}")
        time.sleep(0.5)
    if rig.call("PUT", "/v1/sensors/later", DOCK, timeout=10)[0] == 200:
        acknowledged.append("later")

    for n in (2, 3):
        successor.start(rig, n)
    end = time.time() + 40
    while time.time() < end and rig.call("GET", "/v1/status", server=3)[1].get("health") != "healthy":
        time.sleep(1)
    for n in rig.servers:
        if rig.processes[n].poll() is not None:
            faults.append(f"s{n} has halted")
        elif (ids := listed(rig, n)) is not None and not set(ids) >= set(acknowledged):
            faults.append(f"with all three back, a complete answer of s{n} lists {ids}")
    print("Acknowledged:", acknowledged)
    print("Health at the end:", [rig.call("GET", "/v1/status", server=n)[1].get("health") for n in rig.servers])
    print("\n".join("BROKEN: " + fault for fault in faults) or "Held")
    sys.exit(1 if faults else 0)
