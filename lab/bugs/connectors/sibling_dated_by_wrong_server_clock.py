#!/usr/bin/env python3
"""One server of three whose clock is behind makes a shared device's other sensors get fresh values as an hour old.

Promise: P113 (one reply teaches all sensors), P22 (a reading has its true time), P66 (a server over 2 s from most
goes by their time).

Steps: s3 runs an hour behind, under libfaketime. The gateway, whose clock is right, pushes through s3. A search for
bikes reads a device that answers with bikes and pm25. --control leaves the clock alone.

Expected: the air monitor has a fresh reading, and matches. Got: its reading is dated an hour ago, and it is unchecked.

Cause: ClusterDates takes the reply's Date header for the cluster's time, and moves each date back by the difference.
DateHeader gives the one server's own System.currentTimeMillis, and not the time that most servers agree on.
"""

import glob
import http.server
import os
import time

from rig import BASE, DEVICE_PORT, GATEWAY_PORT, Rig, serve, until
from sources import CONTROL, DEVICE_URL, await_ready, search, spawn, verdict

FAKED = {
    "LD_PRELOAD": os.environ.get("LIBFAKETIME") or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
    "FAKETIME": "-3600",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    "NO_FAKE_STAT": "1",
}
LIST = f"""id,kind,lat,lon,device,reads_per_hour,url,value_path
quay-bikes,bike-dock,51.5,-0.12,quay,15,{DEVICE_URL},/bikes
quay-air,air-monitor,51.5,-0.12,quay,0,{DEVICE_URL},/pm25
"""


class Cluster(Rig):
    def start(self, n, *more):
        faked = FAKED if n == 3 and not CONTROL else {}
        os.environ.update(faked)
        super().start(n, "--threads", "2", *more)
        for name in faked:
            del os.environ[name]


class Device(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = b'{"bikes": 7, "pm25": 5}'
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


with Cluster(3) as rig:
    serve(DEVICE_PORT, Device)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write(LIST)
    options = ["--devices", "devices.csv", "--address", f"127.0.0.1:{GATEWAY_PORT}", "--measures-on-request"]
    spawn(rig, "g", "gateway", "g", *options, ports=[BASE + 3])
    await_ready(rig, "g")
    rig.add_gateway()
    assert rig.command("import", "devices.csv", "--gateway", "g")[0] == 0
    time.sleep(10)  # For the servers to compare their clocks.

    def age(id):
        return rig.must("GET", f"/v1/sensors/{id}/estimate")["age_s"]

    until(lambda: search(rig, "kind=bike-dock&gte=5&confidence=1") and age("quay-air") is not None, "the read", 60)
    label = search(rig, "kind=air-monitor&lt=35&wait_ms=0")["quay-air"]["label"]
    verdict(age("quay-air") > 60, f"one reply gave age_s {age('quay-bikes')} and {age('quay-air')}; the air is {label}")
