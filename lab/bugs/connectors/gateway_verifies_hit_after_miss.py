#!/usr/bin/env python3
"""A reply verifies a match though its X-Cache names a hit after a miss, or a header such as X-Cache-Hit names one.

Promise: P89, P1. docs/sensors/device-replies.md: a reply with "anything but a miss ... in `Cache-Status`, `X-Cache` or the
like" never verifies.

Steps: Each device's proxy answers 12 from its store, with one of the headers below and no Age. Search with confidence=1.
With --control each says `X-Cache: MISS, HIT`.

Got: all are verified matches.

Cause: HeaderAge.MISS takes any text after a miss and a space, even "HIT". CACHE_REPORT knows only names that end in
cache, cached or cache-status.

It uses connectors/sources.py.
"""

import http.server

from rig import DEVICE_PORT, GATEWAY_PORT, serve, until
from sources import CONTROL, OneServer, await_ready, search, spawn, verdict

HEADERS = [
    "X-Cache: MISS : HIT",
    "X-Cache: MISS from edge HIT from parent",
    "X-Cache-Hit: true",
    "X-Cache-Result: HIT",
    "X-Cache: TCP_MISS from edge\r\nX-Cache-Remote: TCP_HIT from parent",
]
asked, verified = set(), set()


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        asked.add(self.path)
        header = "X-Cache: MISS, HIT" if CONTROL else HEADERS[int(self.path[1:])]
        self.wfile.write(f"HTTP/1.1 200 OK\r\n{header}\r\nContent-Length: 2\r\n\r\n12".encode())


def read_all():
    rows = search(rig, "kind=bike-dock&gte=5&confidence=1&wait_ms=4000")
    verified.update(HEADERS[int(id[1:])] for id, row in rows.items() if row["label"] == "verified-match")
    return len(asked) == len(HEADERS)


with OneServer() as rig:
    serve(DEVICE_PORT, Proxy)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write("id,kind,lat,lon,url\n")
        file.writelines(f"d{n},bike-dock,51,0.1{n},http://127.0.0.1:{DEVICE_PORT}/{n}\n" for n in range(len(HEADERS)))
    spawn(
        rig,
        "g",
        "gateway",
        "g",
        "--measures-on-request",
        "--devices",
        "devices.csv",
        "--address",
        f"127.0.0.1:{GATEWAY_PORT}",
    )
    await_ready(rig, "g")
    rig.add_gateway()
    assert rig.command("import", "devices.csv", "--gateway", "g")[0] == 0
    until(read_all, "the reads", 60)
    verdict(verified, f"cached replies that verify: {sorted(verified)}")
