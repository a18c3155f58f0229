#!/usr/bin/env python3
"""If last_updated stands still while the stations go on reporting, every station is unchecked and the log is silent.

Page: docs/sensors/gbfs.md: "A count is dated by its station's last_reported". If all stations are unchecked, the page
says to read the gateway's log.

Steps: last_updated is three days old in every copy. A station with 12 bikes has a current last_reported.

Expected: The station is a match, or the log names last_updated as the trouble.

Got: It is unchecked with an age of three days, and there is no warning.

Cause: StationReadings.dateOf caps each date at the file's last_updated. Only the journal says so, and nothing is
logged.

With --control, last_updated is current. Exits with 1 while the fault is there, 0 when it is not, and 2 if the set-up
failed.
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
    stuck = {} if CONTROL else {"last_updated": int(time.time()) - 3 * 86400}
    follow(
        r,
        lambda: feed_file([{"station_id": "1", "name": "Quay", "lat": 51.5, "lon": -0.12}], 3600),
        lambda: feed_file(
            [{"station_id": "1", "num_bikes_available": 12, "last_reported": int(time.time()) - 2}], 1, **stuck
        ),
    )
    held = soon(lambda: row(r, "1")["label"] == "predicted-match" or "last_updated" in str(warnings(r)), 15)
    print("Reported 2 s ago:", row(r, "1"), warnings(r))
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
