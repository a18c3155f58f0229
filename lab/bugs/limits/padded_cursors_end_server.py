#!/usr/bin/env python3
"""Searches with no key, within the default quota and every size limit, end a server with an OutOfMemoryError.

Promise: P149 (docs/reference/limits.md: requests hold at most a quarter of the heap, and past that get a 429), and
P48 (an invalid parameter gets a 400).

Steps: one server with 512 MB, and devices that take 3.5 s to answer. Take a listing's cursor, add 22 kB of unknown
protobuf fields, and mend its CRC. Ask for that page 900 times at once with `wait_ms=4000`. With --control the cursor
is sent as it came.

Expected: 200s, 400s or 429s. Got: "Terminating due to java.lang.OutOfMemoryError", exit code 3, while
`harbinger_http_held_bytes` was under 65 MB.

Cause: Cursors.parse keeps unknown fields, at several objects on the heap for each two bytes sent. PageFetcher holds
the parsed cursor through the search's queue and wait, and Heads.heapBytes charges only twice the URL. A cursor has a
CRC and no signature. Its lists of movers have no bound either.

How often: every run.
"""

import base64
import collections
import os
import re
import struct
import time

from common import CONTROL, Lone, run, send

REQUESTS = int(os.environ.get("REQUESTS", 900))


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def padded(cursor):
    """The same cursor, with 22 kB of unknown protobuf groups after it, each 90 deep."""
    body = base64.urlsafe_b64decode(cursor + "==")[:-4] + (b"\x0b" * 90 + b"\x0c" * 90) * 122
    return base64.urlsafe_b64encode(body + struct.pack(">I", crc32c(body))).decode().rstrip("=")


class Slow(dict):
    """Devices that take 3.5 s to answer."""

    def __getitem__(self, id):
        time.sleep(3.5)
        return 1


def check():
    with Lone("--threads", "4", "--warm-up-s", "0", heap=os.environ.get("HEAP", "512m")) as rig:
        rig.values = Slow()
        places = {f"bay-{round}-{i}": (51 + round / 10, i * 1e-4) for round in range(2) for i in range(3)}
        rig.start_gateway(dict.fromkeys(places, 1))
        rig.register(
            [
                {"id": id, "kind": "parking-bay", "lat": lat, "lon": lon, "gateway": "g"}
                for id, (lat, lon) in places.items()
            ]
        )
        for round in range(2):
            search = f"/v1/search?kind=parking-bay&gte=1&lat={51 + round / 10}&lon=0&radius=100&limit=1&confidence=1"
            first = rig.must("GET", search + "&wait_ms=0", headers={})
            cursor = re.search(r"cursor=([^&]+)", first["next"])[1]
            target = f"{search}&wait_ms=4000&cursor={cursor if CONTROL else padded(cursor)}"
            statuses, connections = collections.Counter(), []
            for _ in range(REQUESTS):
                connections.append(send("HEAD", search + "&wait_ms=0"))
                connections[-1].recv(1 << 16)
            time.sleep(1.5)
            for connection in connections:
                try:
                    connection.sendall(f"GET {target} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode())
                except OSError:
                    pass
            held, end = rig.metric("http_held_bytes"), time.time() + 80
            for connection in connections:
                try:
                    connection.settimeout(max(0.01, end - time.time()))
                    statuses[connection.recv(1 << 16)[9:12].decode() or "no reply"] += 1
                except OSError:
                    statuses["no reply"] += 1
                connection.close()
            time.sleep(2)
            print(
                f"{REQUESTS} requests with no key, of {len(target)} bytes each: {dict(statuses)}; counted as held: {held}"
            )
            if rig.ended():
                break
        print("The server:", rig.ended() or "still runs")
        return bool(rig.ended()) or rig.call("GET", "/healthz", timeout=10)[0] != 200


run(check)
