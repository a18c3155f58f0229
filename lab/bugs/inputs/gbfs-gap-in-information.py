#!/usr/bin/env python3
"""A station that one copy of station_information lacks gets no readings until that copy's ttl runs out, which may
take a day.

Page: docs/sensors/gbfs.md says that the gateway "keeps sending" each station's count, that a station which leaves the
feed is not removed "since the feed may only be incomplete", and that station_information is fetched "when a new station
appears".

Steps: Two stations are followed. One copy of station_information, with a ttl of an hour, lacks the second. The next
copies are whole. The second station's count then falls from 12 to 0.

Expected: Within 45 s, a search for 5 bikes rejects the station.

Got: It stays a predicted-match with 12 bikes, although every station_status says 0.

Cause: FeedFollower.register replaces `registered` with the stations of the latest copy, and waits the whole ttl even if
some are unlisted. hasNewStation ignores any id that the last station_status had, so an unlisted station causes at most
one fetch.

With --control, no copy lacks the station. Exits with 1 while the fault is there, 0 when it is not, and 2 if the set-up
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
    state = {"copies": 0, "bikes": 12}
    places = [{"station_id": id, "name": id, "lat": 51.5, "lon": -0.12, "capacity": 20} for id in ("quay", "mill")]

    def information():
        state["copies"] += 1
        return feed_file(
            places[:1] if state["copies"] == 2 and not CONTROL else places, 2 if state["copies"] == 1 else 3600
        )

    follow(
        r,
        information,
        lambda: feed_file(
            [
                {"station_id": id, "num_bikes_available": state["bikes"], "last_reported": int(time.time())}
                for id in ("quay", "mill")
            ],
            1,
        ),
    )
    rig.until(lambda: state["copies"] >= 2, "the second copy")
    state["bikes"] = 0
    rig.until(lambda: row(r, "quay")["label"] == "rejected", "the other station's count")
    held = soon(lambda: row(r, "mill")["label"] == "rejected", 45)
    print("The feed says 0 bikes, and the search says", row(r, "mill"), warnings(r))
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
