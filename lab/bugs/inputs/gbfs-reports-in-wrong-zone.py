#!/usr/bin/env python3
"""If last_reported is in local time east of Greenwich, the live stations are refused and a long silent one is shown as
fresh.

Page: docs/sensors/gbfs.md: "fetching old data does not make it fresh", and a file dated over a minute ahead "is not
used at all, since its time zone is probably wrong". journal/gbfs-feeds.md names this very trap: refusing only the
future readings accepts exactly those that are an hour old, as fresh.

Steps: last_updated is right, and every last_reported is two hours ahead. Nine stations have just reported. The tenth
has been silent for two hours and a minute, twice its kind's max_age_s.

Expected: The silent station is no match.

Got: It is the only match, with an age of about a minute.

Cause: StationReadings.updatedMillis refuses the whole file only if last_updated is ahead. Where that is right or
missing, statementOf refuses each future report by itself, and takes the rest at face value.

With --control, the times are in UTC. Exits with 1 while the fault is there, 0 when it is not, and 2 if the set-up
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


def row(r, id, query="kind=bike-dock&gte=5"):
    """A sensor's row in a search."""
    answer = r.must("GET", "/v1/search?" + query)
    rows = answer["candidates"] + [{"label": "rejected", **other} for other in answer["rejected"]]
    return next((found for found in rows if found["id"] == id), {"label": "absent"})


def check(r):
    now, shift = int(time.time()), 0 if CONTROL else 7200
    ages = {**{f"live{n}": 10 + n for n in range(9)}, "silent": 7260}
    state = {"stations": [], "fetches": 0}

    def status():
        state["fetches"] += bool(state["stations"])
        return feed_file(state["stations"], 1)

    follow(r, lambda: feed_file([{"station_id": id, "name": id, "lat": 50.9, "lon": 6.9} for id in ages], 3600), status)
    state["stations"] = [
        {"station_id": id, "num_bikes_available": 12, "last_reported": now - age + shift} for id, age in ages.items()
    ]
    rig.until(lambda: state["fetches"] >= 3, "three fetches")
    print("Silent for two hours:", row(r, "silent"), "Live:", row(r, "live0"))
    return row(r, "silent")["label"] != "predicted-match"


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
