#!/usr/bin/env python3
"""A path from the top of a LoRaWAN message works only if it leads into the payload. Otherwise the log denies that the
member is there.

Page: docs/sensors/mqtt.md: "With the LoRaWAN formats, you may also write a path from the top of the message".

Steps: The bridge has --format chirpstack --value-path /object/level --time-path /rxInfo/0/gwTime. An uplink has an RFC
3339 time just there.

Expected: The gauge has a reading.

Got: Every message is dropped: "has no Unix time, or RFC 3339 time with an offset, at /rxInfo/0/gwTime".

Cause: MessageFormat.withinPayload only strips the payload's prefix, and any other path is then looked up inside the
payload.

With --control, there is no --time-path. Exits with 1 while the fault is there, 0 when it is not, and 2 if the set-up
failed. Needs mosquitto and mosquitto_pub.
"""

import json
import os
import shutil
import subprocess
import sys
import time

import rig

CONTROL = "--control" in sys.argv


def iso(seconds, offset="Z", hours=0):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds + hours * 3600)) + offset


def bridge(r, kind, ids, *options):
    """Registers the sensors, starts Mosquitto and the bridge, and gives a function that publishes."""
    r.command("gateways", "put", "g")
    for id in ids:
        r.must(
            "PUT", "/v1/sensors/" + id, {"kind": kind, "gateway": "g", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}
        )
    port = str(rig.PROXY_PORT)
    r.processes["broker"] = subprocess.Popen(
        [shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-p", port],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    start(r, "--mqtt", "mqtt://127.0.0.1:" + port, *options)
    return lambda topic, message: subprocess.run(
        [
            "mosquitto_pub",
            "-h",
            "127.0.0.1",
            "-p",
            port,
            "-q",
            "1",
            "-t",
            topic,
            "-m",
            message if isinstance(message, str) else json.dumps(message),
        ],
        check=True,
    )


def start(r, *options):
    os.environ["HARBINGER_TOKEN"] = r.token
    r._spawn("g", "gateway", "g", "--url", f"http://127.0.0.1:{rig.BASE + 1}", *options)
    rig.until(lambda: "ready" in open(r.folder + "/g.log").read(), "the gateway")


def warnings(r):
    return [line.strip() for line in open(r.folder + "/g.log") if "WARN " in line]


def soon(test, seconds):
    end = time.time() + seconds
    while not test() and time.time() < end:
        time.sleep(0.5)
    return bool(test())


def check(r):
    publish = bridge(
        r,
        "river-gauge",
        ["00000000000000b2"],
        "--format",
        "chirpstack",
        "--value-path",
        "/object/level",
        *([] if CONTROL else ["--time-path", "/rxInfo/0/gwTime"]),
    )
    now = iso(time.time(), "+00:00")
    publish(
        "application/1/device/00000000000000b2/event/up",
        {
            "time": now,
            "deviceInfo": {"devEui": "00000000000000b2"},
            "fPort": 2,
            "object": {"level": 1.8},
            "rxInfo": [{"gwTime": iso(time.time() - 20, "+00:00"), "nsTime": now}],
        },
    )
    held = soon(lambda: r.must("GET", "/v1/sensors/00000000000000b2").get("reading"), 15)
    print("Saved:", held, warnings(r))
    return held


class OneServer(rig.Rig):
    def create(self):
        self.start(1)
        rig.until(lambda: self.call("GET", "/v1/status")[0], "the server")
        self.command("create")
        self.heal()


if __name__ == "__main__":
    try:
        with OneServer(1, heap="500m") as cluster:
            held = check(cluster)
    except Exception as failure:
        print("The set-up failed:", repr(failure))
        sys.exit(2)
    print("Held." if held else "BROKEN.")
    sys.exit(0 if held else 1)
