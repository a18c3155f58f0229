#!/usr/bin/env python3
"""A founder on an old copy takes an empty seed's answer as leave to go on, and all five servers then answer from its
old history.

Promises: P2, P4 and P107 (docs/reference/guarantees.md), within the assumptions: of five disks one is an old copy
and one is wiped, "the others may lag or be down", and the founder's "command line must name another as a seed",
which it does. The known founders-old-disk takes a founder with no seeds, and ends when the others return.

Steps: a cluster grows from s1 to five servers, with s1 and s2 as everyone's seeds. All stop. s1 starts on a copy of
its folder from when it was alone, and s2 on an empty folder. s3 to s5, which have sound disks, start half a minute
later.
Expected: s1 waits for them, and then has every sensor. --control leaves s2 its data.
Got: s1 serves alone, and s2 joins it. When the three sound servers return, they do not win. Complete answers from
all five lack a sensor that was acknowledged on five copies, a minute later too. No server logs a warning.

Cause: LoneStart.doubt counts any seed that answers, even with no cluster. Once s2 has joined, LoneStart.isAlone is
false, so s1 never asks strangers again or sets its folder aside. The two histories have one cluster id, so s3 to s5
fetch their parts from it.
How often: 2 of 2 runs.
"""

import shutil
import sys
import time

from rig import Rig, until

CONTROL = "--control" in sys.argv
SEARCH = "/v1/search?kind=bike-dock&gte=0&wait_ms=0&reject_below=0"
DOCK = {"kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": 0.1}


class GrowingRig(Rig):
    def create(self):
        self.start(1)
        until(lambda: self.command("create")[0] == 0, "the cluster's creation")
        self.heal()


def listed(rig, server):
    """The ids in a complete answer, or None."""
    answer = rig.call("GET", SEARCH, server=server, timeout=15)[1]
    return sorted(row["id"] for row in answer["candidates"]) if answer.get("complete") else None


with GrowingRig(1, heap="400m") as rig:
    rig.must("PUT", "/v1/sensors/alone", DOCK)
    rig.signal(1, "STOP")
    shutil.copytree(rig.folder + "/data1", rig.folder + "/copy")
    rig.signal(1, "CONT")
    copied = time.time()

    rig.servers, rig.seeds = [1, 2, 3, 4, 5], [1, 2]
    rig.kill(1)  # A cluster of one grows only once its command line names another server.
    rig.start(1)
    until(lambda: rig.command("servers", "recover")[0] == 0, "s1 to go on")
    for n in rig.servers[1:]:
        rig.start(n)
    until(lambda: all(group["copies"] == 5 for group in rig.heal()["groups"]), "five copies")
    rig.must("PUT", "/v1/sensors/grown", DOCK)
    time.sleep(max(0, copied + 40 - time.time()))  # So that the copy counts as long stopped.
    rig.kill(*rig.servers)

    shutil.rmtree(rig.folder + "/data1")
    shutil.copytree(rig.folder + "/copy", rig.folder + "/data1")
    if not CONTROL:
        shutil.rmtree(rig.folder + "/data2")
    for n in (1, 2):
        rig.start(n)
    for n in (1, 2):
        until(lambda: rig.call("GET", "/readyz", server=n)[0], f"s{n} to listen")
    acknowledged, faults = ["alone", "grown"], []
    end = time.time() + 20
    while time.time() < end and not faults:
        if (ids := listed(rig, 1)) not in (None, acknowledged):
            faults.append(f"before s3 to s5 are back, a complete answer lists {ids}")
        time.sleep(0.5)
    if rig.call("PUT", "/v1/sensors/later", DOCK, timeout=10)[0] == 200:
        acknowledged.append("later")
    time.sleep(10)

    for n in (3, 4, 5):
        rig.start(n)
    end = time.time() + 60
    while time.time() < end and rig.call("GET", "/v1/status", server=3)[1].get("health") != "healthy":
        time.sleep(1)
    for n in rig.servers:
        if rig.processes[n].poll() is not None:
            faults.append(f"s{n} has halted")
        elif (ids := listed(rig, n)) is not None and not set(ids) >= set(acknowledged):
            faults.append(f"with all five back, a complete answer of s{n} lists {ids}")
    print("Acknowledged:", acknowledged)
    print("Health at the end:", [rig.call("GET", "/v1/status", server=n)[1].get("health") for n in rig.servers])
    print("\n".join("BROKEN: " + fault for fault in faults) or "Held")
    sys.exit(1 if faults else 0)
