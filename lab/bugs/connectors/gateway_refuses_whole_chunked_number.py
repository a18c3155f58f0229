#!/usr/bin/env python3
"""A device that ends a chunked number twice is never read, though its reply is whole and has no Content-Length.

Promise: P130 lists the replies that are not read. Release 0.3.0 read this one.

Steps: A device sends 12 in one chunk. It writes the last, empty chunk twice, as happens when both a handler and its
library end the reply. With --control it writes it once.

Got: the sensor stays unchecked, and `status` says that the reply is longer than its Content-Length.

Cause: HttpLink.Exchange takes any digit after a body for the rest of its number, also if chunks have framed that body.
"""

import http.server

from rig import DEVICE_PORT, GATEWAY_PORT, serve
from sources import CONTROL, DEVICE_URL, OneServer, await_ready, search, spawn, verdict, within


class Device(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        ends = b"0\r\n\r\n" * (1 if CONTROL else 2)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n12\r\n" + ends)


with OneServer() as rig:
    serve(DEVICE_PORT, Device)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write(f"id,url\ndock,{DEVICE_URL}\n")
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
    rig.must("PUT", "/v1/sensors/dock", {"kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": -0.12})
    read = within(15, lambda: search(rig, "kind=bike-dock&gte=5&confidence=1")["dock"]["label"] == "verified-match")
    print(rig.must("GET", "/v1/status")["problems"])
    verdict(not read, "the dock was " + ("verified" if read else "never verified"))
