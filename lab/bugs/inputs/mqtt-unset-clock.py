#!/usr/bin/env python3
"""One time from an unset clock, if it is written as text, loses an uplink that also has the network server's true time.

Page: docs/sensors/mqtt.md says that the bridge understands the uplinks of ChirpStack 4 and The Things Stack 3.
docs/sensors/device-replies.md says that a time "must lie in 2000 or later", and that in a declared reply any other is
ignored. That holds for a number, but not for RFC 3339.

Steps: ChirpStack publishes an uplink whose time is in January 1980, as it does when a radio gateway gives a wrong GPS
time. nsTime is right. The level is 2.4 m.

Expected: The gauge matches a search for 1.5 m or more.

Got: It has no reading. The log says "taken_at is over a year ago".

Cause: JsonValues.unixMillis applies LEAST_UNIX_SECONDS only to numbers. MessageFormat.timeOf and MessageReader.sampleOf
then take the earliest time. No option helps: withinPayload discards --time-path /rxInfo/0/nsTime.

With --control, the time is right. Exits with 1 while the fault is there, 0 when it is not, and 2 if the set-up failed.
Needs mosquitto and mosquitto_pub.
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


def row(r, id, query="kind=bike-dock&gte=5"):
    """A sensor's row in a search."""
    answer = r.must("GET", "/v1/search?" + query)
    rows = answer["candidates"] + [{"label": "rejected", **other} for other in answer["rejected"]]
    return next((found for found in rows if found["id"] == id), {"label": "absent"})


def soon(test, seconds):
    end = time.time() + seconds
    while not test() and time.time() < end:
        time.sleep(0.5)
    return bool(test())


def check(r):
    publish = bridge(r, "river-gauge", ["00000000000000a1"], "--format", "chirpstack", "--value-path", "/level")
    now = iso(time.time(), "+00:00")
    publish(
        "application/1/device/00000000000000a1/event/up",
        {
            "time": now if CONTROL else "1980-01-06T00:41:07.512+00:00",
            "deviceInfo": {"devEui": "00000000000000a1"},
            "fPort": 2,
            "object": {"level": 2.4},
            "rxInfo": [{"nsTime": now, "rssi": -97}],
        },
    )

    def gauge():
        return row(r, "00000000000000a1", "kind=river-gauge&gte=1.5")

    held = soon(lambda: gauge()["label"] == "predicted-match", 15)
    print(gauge(), warnings(r))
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
