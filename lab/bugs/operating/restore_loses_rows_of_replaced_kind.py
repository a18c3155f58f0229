#!/usr/bin/env python3
"""A restore counts sensors as restored and exits with 0, though it has dropped them, if their kind is replaced while
it runs.

Promises: P64 (a restore adds what is lacking), P4, P2.

Steps: back up 2,150 docks and, after them, 20 sensors of the kind "noise". Restore into a new cluster. As the first
docks arrive, another operator removes the still empty kind and puts it again with another family. The server that
took the batch is paused meanwhile.
Expected: the 20 are added without their models, as with --control, which replaces the kind before the restore; or
the restore fails.
Got: "Restored 2170 sensors", exit 0, and complete answers without the 20.

Cause: Directory.restore strips models by the kind as it was when the batch arrived. Registrar.place then answers
ROW_STATUS_INVALID, which Handover.place takes for placed.
"""

import concurrent.futures
import time

from restores import CONTROL, DOCK, load, reading, run, search, verdict
from rig import Rig, until

KIND = {"unit": "dB", "family": "continuous", "min": 0, "max": 140}


class OnePartition(Rig):
    """So that the backup has the sensors in the order of their registration."""

    def start(self, n, *more):
        super().start(n, *more, "--directory-partitions", "1")


with OnePartition(3, "300m") as rig:
    rig.must("PUT", "/v1/kinds/noise", KIND)
    load(rig, "/v1/sensors", [{**DOCK, "id": f"d{n}", "lat": 51 + n / 1e4} for n in range(2150)])
    load(rig, "/v1/sensors", [{**DOCK, "id": f"n{n}", "kind": "noise"} for n in range(20)])
    load(rig, "/v1/readings", [reading(f"n{n}", 50) for n in range(20)])
    run(rig, "backup", "b.gz")
    rig.start_anew()
    if CONTROL:
        rig.must("PUT", "/v1/kinds/noise", {**KIND, "family": "count"})
    restore = concurrent.futures.ThreadPoolExecutor().submit(rig.command, "restore", "b.gz", "--old-cluster-stopped")
    while rig.call("GET", "/v1/sensors/d0", server=2)[0] != 200 and not restore.done():
        time.sleep(0.005)
    rig.signal(1, "STOP")
    if not CONTROL:
        until(lambda: rig.call("GET", "/v1/settings", server=2)[0] == 200, "a leader")
        rig.must("DELETE", "/v1/kinds/noise", server=2)
        rig.call("PUT", "/v1/kinds/noise", {**KIND, "family": "count"}, server=2, timeout=6)
    rig.signal(1, "CONT")
    code, said = restore.result()
    print(code, said)
    found = search(rig, "kind=noise&gte=0")
    verdict(
        [f"the restore succeeded, and a complete answer has {len(found)} of the 20 sensors"]
        if code == 0 and len(found) < 20
        else []
    )
