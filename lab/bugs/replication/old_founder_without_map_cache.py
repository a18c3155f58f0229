#!/usr/bin/env python3
"""A founder on an old copy that lacks `map.cache` ignores its seeds, and all three servers then answer from its old
history.

Promises: P2, P4 and P107 (docs/reference/guarantees.md), within the assumptions: one disk of three is bad, and the
founder's command line names both others as seeds. The known founders-old-disk takes a founder with no seeds, and
ends when the others return.

Steps: a cluster grows from s1 to three servers. All stop. s1 starts first, on a copy of its folder from when it was
alone, whose `map.cache` is missing, as if a backup had left out *.cache. s2 and s3 start a few seconds later, with
sound disks.
Expected: s1 waits for its seeds, and then has every sensor, as with --control, which keeps that file.
Got: s1 serves alone and acknowledges a write. When the others return it does not give way: complete answers from all
three lack a sensor that was acknowledged on three copies.

Cause: with no stored metadata, LoneStart.isAlone counts 0 servers and not 1, so `doubt` and `listen` do nothing.
ControlSeats.doubt takes version 0 for a cluster that is being created, and MetadataWitnesses.neverJoined leaves the
seeds out of the witnesses.
How often: 2 of 2 runs.
"""

import os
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

    rig.servers, rig.seeds = [1, 2, 3], [1, 2, 3]
    rig.kill(1)  # A cluster of one grows only once its command line names another server.
    rig.start(1)
    until(lambda: rig.command("servers", "recover")[0] == 0, "s1 to go on")
    for n in rig.servers[1:]:
        rig.start(n)
    until(lambda: all(group["copies"] == 3 for group in rig.heal()["groups"]), "three copies")
    rig.must("PUT", "/v1/sensors/grown", DOCK)
    time.sleep(max(0, copied + 40 - time.time()))  # So that the copy counts as long stopped.
    rig.kill(*rig.servers)

    shutil.rmtree(rig.folder + "/data1")
    shutil.copytree(rig.folder + "/copy", rig.folder + "/data1")
    if not CONTROL:
        os.remove(rig.folder + "/data1/map.cache")
    rig.start(1)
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
        rig.start(n)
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
