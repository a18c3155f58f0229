#!/usr/bin/env python3
"""A reply whose header shows a cache hit verifies a match, if the hit is spelt in any but the plainest way.

Promise: P89, P1, and docs/sensors/device-replies.md ("a hit in Cache-Status, X-Cache or the like").

Steps: Four devices answer with no Age, and with `Cache-Status: edge; hit=?1` (RFC 9211's boolean, written out),
`hit-front`, `HIT-STALE` or `TCP_REFRESH_FAIL_OLD`. --control sends `Cache-Status: edge; hit`.

Got: all four are verified matches.

Cause: HeaderAge.HIT wants white space, a comma, a semicolon or an underscore after the word, and takes every report
that it does not know for a miss.
"""

from sources import (
    CONTROL,
    DEVICE_PORT,
    GATEWAY_PORT,
    OneServer,
    await_ready,
    http,
    search,
    serve,
    spawn,
    until,
    verdict,
)

HEADERS = {
    "structured": "Cache-Status: edge; hit=?1",
    "front": "X-Cache-Status: hit-front",
    "squid": "X-Cache: TCP_REFRESH_FAIL_OLD",
    "fastly": "X-Cache: HIT-STALE",
}
ASKED = set()


class Cache(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        ASKED.add(self.path[1:])
        header = "Cache-Status: edge; hit" if CONTROL else HEADERS[self.path[1:]]
        self.wfile.write(f"HTTP/1.1 200 OK\r\n{header}\r\nContent-Length: 2\r\n\r\n12".encode())


with OneServer() as rig:
    serve(DEVICE_PORT, Cache)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write(
            "id,kind,lat,lon,url\n"
            + "".join(f"{id},bike-dock,51.5,-0.12,http://127.0.0.1:{DEVICE_PORT}/{id}\n" for id in HEADERS)
        )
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
    # A hit of unknown age gives no age_s, so wait for each sensor's contact to end, and judge every row until then.
    rows = []

    def ended(id):
        return any(
            c.get("result") not in (None, "open", "pending")
            for c in rig.must("GET", f"/v1/sensors/{id}/contacts")["contacts"]
        )

    def look():
        return rows.extend(search(rig, "kind=bike-dock&gte=5&confidence=1").items())

    until(lambda: look() or (ASKED == set(HEADERS) and all(map(ended, HEADERS))), "the reads", 60)
    look()
    verified = sorted({HEADERS[id] for id, row in rows if row["label"] == "verified-match"})
    verdict(verified, f"replies with these headers verified a match: {verified}")
