#!/usr/bin/env python3
"""A backup that is taken while a push waits for a read restores the older reading, and that push can never be shown.

Promise: P63 (docs/operating/backup.md: a backup has each sensor's last reading) and P108 (docs/reference/pushes.md: the
`reading` follows an acknowledged push within 16 s).

Steps:
  1. A dock pushes 0. A search has it read, and the device does not answer.
  2. During that read the dock pushes 12, which is acknowledged and waits. A backup is taken.
  3. The read times out, and the cluster shows 12. The cluster is lost, and replaced from the backup.
  4. Push the 12 again, and wait 17 s.

Expected: the reading 12.
Got: the reading 0, in a row that is a predicted match for "at least 5". The repeat is counted as `unchanged`.

Cause: a waiting push is held only as the model's last value, with a flag (Pushed.waiting). SensorState and
BackedUp.intent do not carry the flag, so Pushes.due never shows it, and Observations.isLatest drops the repeat as
not later than the model. For an armed sensor a push waits until the arm ends, so any backup would catch it.

It showed in 2 of 2 runs whose backup fell within the read.
With --control the backup is taken after the read has ended.
"""

import gzip
import json
import socket
import sys
import time

from common import Lone, give_up, load, run, stamp
from rig import DEVICE_PORT, GATEWAY_PORT, until

control = "--control" in sys.argv
SEARCH = "/v1/search?kind=bike-dock&gte=5&mode=reliable"

with Lone() as rig, socket.create_server(("127.0.0.1", DEVICE_PORT)) as device:

    def shown():
        return (rig.must("GET", "/v1/sensors/d1")["reading"] or {}).get("value")

    def is_read():
        rig.call("GET", SEARCH + "&confidence=1&wait_ms=200")
        try:
            return device.accept()
        except TimeoutError:
            return None

    device.settimeout(0.1)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write(f"id,url\nd1,http://127.0.0.1:{DEVICE_PORT}/d1\n")
    rig._spawn(
        "g",
        "gateway",
        "g",
        "--measures-on-request",
        "--devices",
        "devices.csv",
        "--address",
        f"127.0.0.1:{GATEWAY_PORT}",
        "--timeout-ms",
        "9000",
    )
    until(lambda: "ready" in open(rig.folder + "/g.log").read(), "the gateway")
    rig.add_gateway(paused=True)
    rig.must("PUT", "/v1/sensors/d1", {"kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": -0.12})
    load(rig, "/v1/readings", [{"id": "d1", "value": 0, "taken_at": stamp(time.time() - 1800)}])
    rig.add_gateway(paused=False)
    held = until(is_read, "a read")
    read_at = time.time()
    rig.signal("g", "STOP")  # Only to make the read last 15 s, so that the command has time to start.
    twelve = [{"id": "d1", "value": 12, "taken_at": stamp()}]
    print("The push:", load(rig, "/v1/readings", twelve))
    if control:
        until(lambda: shown() == 12, "the push to show", 20)
    run(rig, "backup", "b.jsonl.gz")
    if not control and time.time() - read_at > 14:
        give_up("the backup took longer than a push waits")
    rig.signal("g", "CONT")
    until(lambda: shown() == 12, "the push to show", 20)
    print("The backup has:", json.loads(gzip.open(rig.folder + "/b.jsonl.gz").readlines()[1])["reading"])

    rig.start_anew()
    run(rig, "restore", "b.jsonl.gz", "--old-cluster-stopped")
    print("Its repeat:", load(rig, "/v1/readings", twelve))
    time.sleep(17)
    print(rig.must("GET", SEARCH + "&wait_ms=0")["candidates"])
    sys.exit(0 if shown() == 12 else 1)
