#!/usr/bin/env python3
"""A message whose time ends in an offset such as +0100 is silently dated by its arrival, so an old value looks fresh.

Page: docs/sensors/mqtt.md: with --format json the time is `time` or `taken_at`, and "an old value must not look fresh".
docs/reference/pushes.md: "A push never replaces a later reading". strftime's %z writes this form, and import --history
reads it. Only device-replies.md says that a time in another form is ignored.

Steps: A gauge sends 2.4 m now. It then sends a stored reading of 0.3 m from three hours ago. Both times end in +0100.

Expected: The gauge is not rejected by a search for 1.5 m or more.

Got: The old reading replaces the new one, dated now. The gauge is rejected, and there is no warning.

Cause: JsonValues.unixMillis uses OffsetDateTime.parse, which needs the colon. With a value_path, Payload.takenMillis
takes a time that it cannot read for no time at all.

With --control, the offset is +01:00. Exits with 1 while the fault is there, 0 when it is not, and 2 if the set-up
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


def row(r, id, query="kind=bike-dock&gte=5"):
    """A sensor's row in a search."""
    answer = r.must("GET", "/v1/search?" + query)
    rows = answer["candidates"] + [{"label": "rejected", **other} for other in answer["rejected"]]
    return next((found for found in rows if found["id"] == id), {"label": "absent"})


def check(r):
    options = ["--format", "json", "--topic", "rivers/{id}", "--value-path", "/level", "--date-by-arrival"]
    publish = bridge(r, "river-gauge", ["weir", "marker"], *options)
    offset = "+01:00" if CONTROL else "+0100"
    publish("rivers/weir", {"time": iso(time.time(), offset, 1), "level": 2.4})
    publish("rivers/weir", {"time": iso(time.time() - 3 * 3600, offset, 1), "level": 0.3})
    publish("rivers/marker", {"level": 1})
    rig.until(lambda: r.must("GET", "/v1/sensors/marker").get("reading"), "the last message")
    time.sleep(2)
    reading = r.must("GET", "/v1/sensors/weir").get("reading") or {}
    print(reading, row(r, "weir", "kind=river-gauge&gte=1.5"), warnings(r))
    return reading.get("value") != 0.3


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
