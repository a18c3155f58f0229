#!/usr/bin/env python3
"""After any restore, a sensor that was out of service drops a later reading that is pushed a little late.

Promise: P108 (docs/reference/pushes.md: an acknowledged push is saved, in any order, and labels follow at once),
P25, and P64 (docs/operating/backup.md: a restore "replaces nothing").

Steps:   1. Docks `reopens` and `closed` push "out of service". Both are rejected. Back up.   2. `reopens` measures
12 bikes. That reading waits, as in a broker, a feed or a retry.   3. Run `restore` on the same cluster. It adds
nothing. With --new-cluster, the cluster is lost and replaced instead; every      reading from the outage is then
such a late one.   4. Push the reading, with its true time, which is 10 s after the "out of service".

Expected: `created: 1`, and `reopens` shows 12 and is in service. `closed` is still rejected.
Got: a 200 with `unchanged: 1`. The sensor has no reading and stays out of service, however often the push is repeated.
`closed` has turned from rejected to unchecked.

Cause: a restore widens the time of every "out of service" to "at some time up to the restore", even for sensors that it
does not touch (LostLedgers.distrust and outOfServiceBounds). A backup does not keep that time (BackedUp.intent).
Observations.yieldsToOutOfService then drops every value from before the restore. No page says so.

It showed in 3 of 3 runs.
With --control there is no restore.
"""

import sys
import time

from common import Lone, load, run, stamp

with Lone() as rig:

    def counts():
        return rig.must("GET", "/v1/search?kind=bike-dock&gte=5&mode=reliable&wait_ms=0")["counts"]

    ids = ["reopens", "closed"]
    load(
        rig,
        "/v1/sensors",
        [{"id": id, "kind": "bike-dock", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0} for id in ids],
    )
    closed_at = time.time() - 10
    load(rig, "/v1/readings", [{"id": id, "out_of_service": True, "taken_at": stamp(closed_at)} for id in ids])
    print("Before:", counts())
    run(rig, "backup", "b.jsonl.gz")
    if "--control" not in sys.argv:
        if "--new-cluster" in sys.argv:
            rig.start_anew()
        print(run(rig, "restore", "b.jsonl.gz"))
    for _ in range(2):
        status, reply = rig.call(
            "POST", "/v1/readings", [{"id": "reopens", "value": 12, "taken_at": stamp(closed_at + 10)}]
        )
        print("The push:", status, reply)
    time.sleep(17)
    sensor = rig.must("GET", "/v1/sensors/reopens")
    print("After:", counts(), "reading:", sensor["reading"], "out of service:", sensor["answered_out_of_service"])
    acknowledged = status == 200 and not reply["refused"]
    sys.exit(1 if acknowledged and (sensor["answered_out_of_service"] or not sensor["reading"]) else 0)
