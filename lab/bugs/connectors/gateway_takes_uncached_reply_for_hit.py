#!/usr/bin/env python3
"""A device gives no reading at all if its proxy says in an unlisted way that it does not cache.

Promise: P116 (an upgrade keeps serving), P89 (only a reply that shows a cache fails to verify). device-replies.md now
says "anything but a plain miss", so this is documented, but a cache that is already bypassed leaves no remedy.

Steps: devices answer live, with no Age, and with one header each that says that nothing was cached. --control sends
MISS.

Expected: all are verified. Got: none has a reading, and each read is spent for nothing.

Cause: HeaderAge.MISS is a short list, and CACHE_REPORT matches any header that ends in "cache", even X-No-Cache.
"""

import http.server

from rig import DEVICE_PORT, GATEWAY_PORT, serve, until
from sources import CONTROL, OneServer, await_ready, search, spawn, verdict, within

HEADERS = {
    "plain": "X-Cache: MISS",
    "azure": "X-Cache: PRIVATE_NOSTORE",
    "cloudflare": "CF-Cache-Status: NONE/UNKNOWN",
    "off": "X-Cache-Status: disabled",
    "negated": "X-No-Cache: 1",
}


class Device(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        header = HEADERS["plain" if CONTROL else self.path[1:]]
        self.wfile.write(
            f"HTTP/1.1 200 OK\r\nCache-Control: no-store\r\n{header}\r\nContent-Length: 2\r\n\r\n12".encode()
        )


with OneServer() as rig:
    serve(DEVICE_PORT, Device)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write("id,kind,lat,lon,url\n")
        file.writelines(f"{id},bike-dock,51.5,-0.12,http://127.0.0.1:{DEVICE_PORT}/{id}\n" for id in HEADERS)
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

    def unread():
        rows = search(rig, "kind=bike-dock&gte=5&confidence=1")
        return [HEADERS[id] for id, row in rows.items() if not row.get("reading")]

    until(lambda: HEADERS["plain"] not in unread(), "the first read", 60)
    verdict(not within(20, lambda: not unread()), f"no reading behind {unread()}")
