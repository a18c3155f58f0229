#!/usr/bin/env python3
"""Under a gateway whose clock is ahead, a shared device's other sensors get old values as fresh, and fresh ones not
at all.

Promise: P23, P20, P113.

Steps: The gateway runs 10 minutes ahead, under libfaketime. Two devices each answer with bikes and pm25, one of them
with `age: 610`. Search for bikes. --control leaves the clock alone.

Got: the same reply gives the dock an age_s of 613 and the monitor one of 13, which matches under max_age_s=60. The
other monitor's fresh value is refused as from the future.

Cause: DeviceRadio.share turns an age into a date by the gateway's wall clock. The sensor that was asked for is dated
by the server.
"""

import glob

from sources import (
    CONTROL,
    DEVICE_PORT,
    GATEWAY_PORT,
    OneServer,
    await_ready,
    http,
    json,
    log,
    os,
    search,
    serve,
    spawn,
    time,
    until,
    verdict,
)

LIBRARY = os.environ.get("LIBFAKETIME") or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
FAKED = (
    {}
    if CONTROL
    else {
        "LD_PRELOAD": LIBRARY,
        "FAKETIME": "+600",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
)
REPLIES = {"/stored": {"bikes": 7, "pm25": 5, "age": 610}, "/live": {"bikes": 7, "pm25": 5}}


class Device(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.dumps(REPLIES[self.path]).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


with OneServer() as rig:
    serve(DEVICE_PORT, Device)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write(
            "id,kind,lat,lon,device,reads_per_hour,url,value_path\n"
            + "".join(
                f"{name}-{member},{kind},51.5,-0.12,{name},15,http://127.0.0.1:{DEVICE_PORT}/{name},/{member}\n"
                for name in ("stored", "live")
                for kind, member in (("bike-dock", "bikes"), ("air-monitor", "pm25"))
            )
        )
    os.environ.update(FAKED)
    spawn(
        rig,
        "g",
        "gateway",
        "g",
        "--devices",
        "devices.csv",
        "--address",
        f"127.0.0.1:{GATEWAY_PORT}",
        "--measures-on-request",
    )
    for name in FAKED:
        del os.environ[name]
    await_ready(rig, "g")
    rig.add_gateway()
    assert rig.command("import", "devices.csv", "--gateway", "g")[0] == 0
    until(
        lambda: all(row.get("age_s") is not None for row in search(rig, "kind=bike-dock&gte=5&confidence=1").values()),
        "the reads",
        60,
    )
    time.sleep(3)
    ages = {
        id: rig.must("GET", f"/v1/sensors/{id}/estimate")["age_s"]
        for id in ("stored-bikes", "stored-pm25", "live-bikes", "live-pm25")
    }
    print("age_s:", ages)
    row = search(rig, "kind=air-monitor&lt=12&max_age_s=60&wait_ms=0&reject_below=0")["stored-pm25"]
    print(row, log(rig, "g")[-500:], sep="\n")
    verdict(
        (ages["stored-pm25"] or 610) < 600 or ages["live-pm25"] is None,
        f"a value of 610 s ago has age_s {ages['stored-pm25']}, and is {row['label']} under max_age_s=60; "
        f"the value that was just measured has age_s {ages['live-pm25']}",
    )
