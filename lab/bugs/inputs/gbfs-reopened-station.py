#!/usr/bin/env python3
"""A station that reopens is still rejected with probability 0, if its last report is over five minutes older than the
closure.

Page: docs/sensors/gbfs.md: only a station whose is_renting or is_installed is false is out of service. The page also
allows for systems that "report only when a bike comes or goes", and no bike leaves a closed station.

Steps: A station with 12 bikes, which last reported ten minutes ago, has is_renting false. The publisher then sets it to
true.

Expected: The station is a predicted-match, or at worst unchecked.

Got: It is rejected with probability 0, and the log has no warning.

Cause: A closure is dated by each copy's last_updated. StationReadings.dateOf moves a reopening past it only within
FEED_LAG_MILLIS, and otherwise sends a reading that the cluster drops as late. Nothing ends the closure until max_age_s
has passed or the station reports. journal/gbfs-feeds.md has the five minutes, but the manual and the known issues do
not.

With --control, the last report is one minute old. Exits with 1 while the fault is there, 0 when it is not, and 2 if the
set-up failed.
"""

import http.server
import json
import os
import sys
import time

import rig

CONTROL = "--control" in sys.argv


def feed_file(stations, ttl, **more):
    return {"last_updated": int(time.time()), "ttl": ttl, "data": {"stations": stations}, **more}


def follow(r, information, status):
    """Serves a feed and follows it. Each function gives a file, or an HTTP status and headers."""
    files = {"/station_information.json": information, "/station_status.json": status}
    links = [{"name": path[1:-5], "url": f"http://127.0.0.1:{rig.DEVICE_PORT}{path}"} for path in files]
    files["/gbfs.json"] = lambda: {"data": {"en": {"feeds": links}}}

    class Feed(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            file = files[self.path]()
            code, headers, body = (*file, b"") if isinstance(file, tuple) else (200, {}, json.dumps(file).encode())
            self.send_response(code)
            for name, value in {**headers, "Content-Length": len(body)}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    rig.serve(rig.DEVICE_PORT, Feed)
    start(r, "--gbfs", f"http://127.0.0.1:{rig.DEVICE_PORT}/gbfs.json")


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
    state, reported = {"renting": False}, int(time.time()) - (60 if CONTROL else 600)
    follow(
        r,
        lambda: feed_file([{"station_id": "1", "name": "Quay", "lat": 51.5, "lon": -0.12, "capacity": 20}], 3600),
        lambda: feed_file(
            [{"station_id": "1", "num_bikes_available": 12, "is_renting": state["renting"], "last_reported": reported}],
            1,
        ),
    )
    rig.until(lambda: row(r, "1")["label"] == "rejected", "the closure")
    state["renting"] = True
    held = soon(lambda: row(r, "1")["label"] != "rejected", 20)
    print("Open with 12 bikes:", row(r, "1"), warnings(r))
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
