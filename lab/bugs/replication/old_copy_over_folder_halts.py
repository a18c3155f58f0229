#!/usr/bin/env python3
"""A server whose old copy was unpacked over its folder halts at every start.

Promise: P51 (docs/internals/storage.md: if "the folder is empty, or an old copy", or damaged, leaders repair its
replicas).

Steps: three servers. The folder of s3 is copied while it is stopped. It runs on until its log has a second segment,
and an election has taken place. It is stopped, and the copy is put back as `tar x` or `cp -a` do it, so the second
segment stays.
Expected: it starts and is repaired, as with --control, which empties the folder first.
Got: "failed to get log entry at index", "Halting: a task failed" and exit code 70, at each start. Nothing says what
to do.

Cause: a segment does not say how long the one before it was, so LogRecovery.readSegment finds no damage in one that
ends early at a block's end. LogRecovery.apply then takes a later state for a replica that lacks the entries, and
Replica.start commits its settled index, which is past the end of its log.
How often: 2 of 2 runs.
"""

import os
import shutil
import sys
import time

from rig import Rig

CONTROL = "--control" in sys.argv


def stop(rig, n):
    rig.signal(n, "TERM")
    rig.processes[n].wait()


with Rig(3) as rig:
    data, copy = rig.folder + "/data3", rig.folder + "/copy"
    stop(rig, 3)
    shutil.copytree(data, copy)
    time.sleep(6)
    rig.start(3)
    rig.heal()

    while "log-000000000002" not in os.listdir(data):
        rig.must(
            "POST",
            "/v1/sensors",
            [
                {
                    "id": f"d{i}",
                    "kind": "bike-dock",
                    "reads_per_hour": 0,
                    "lat": 51.5,
                    "lon": i / 1e4,
                    "attributes": {f"k{j}": os.urandom(100).hex() for j in range(4)},
                }
                for i in range(1000)
            ],
        )
    stop(rig, 2)  # Any election will do.
    rig.start(2)
    rig.heal()
    stop(rig, 3)
    if CONTROL:
        shutil.rmtree(data)
    shutil.copytree(copy, data, dirs_exist_ok=True)  # As `tar x` or `cp -a` would.

    for start in (1, 2):
        rig.start(3)
        end = time.time() + 60
        while rig.processes[3].poll() is None and time.time() < end:
            if rig.call("GET", "/v1/status", server=3)[1].get("health") == "healthy":
                print("Held: s3 has started, and the cluster is healthy")
                sys.exit(0)
            time.sleep(0.5)
        print(f"BROKEN: start {start} ended with exit code {rig.processes[3].poll()}")
        rig.kill(3)
    print("".join([line for line in open(rig.folder + "/3.log") if "ERROR" in line or "Exception" in line][-4:]))
    sys.exit(1)
