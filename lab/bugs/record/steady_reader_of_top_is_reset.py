#!/usr/bin/env python3
"""With no fault, a client that reads a large `top` steadily has its connection reset, every time.

Promise: P28. docs/reference/limits.md: "A match is sent as verified only if it should last until the reader has the
answer". CHANGELOG.md: "A client that reads steadily is no longer reset."

Steps: 5,000 docks, of which 2,000 can be read. The client asks for mode=top&limit=5000, about 760 kB, and reads at a steady
300 kB/s (2.4 Mbit/s) in packets of 1,400 bytes. Another app verifies docks in the area. --control asks for mode=reliable,
which has the same rows.

Got: nearly all answers are reset in the middle. In the control all are whole.

Cause, before its fix: `top` is in rank order, so everything from its first verified row on is one last piece. That is made before any wait
has shown the reader's pace. ReaderPace then assumes 4 Mbit/s, and at most 1 s for a piece of any size.
"""

import collections
import random
import socket
import sys
import threading
import time

from rig import BASE, Rig

BYTES_PER_S = 300_000
AREA = "/v1/search?kind=bike-dock&lat=51.5&lon=-0.12&radius=4km&gte=5"
TARGET = AREA + "&limit=5000&mode=" + ("reliable" if "--control" in sys.argv else "top")
random.seed(1)
rows = [
    {
        "id": f"d{n}",
        "kind": "bike-dock",
        "gateway": "g",
        "reads_per_hour": 30 * (n < 2000),
        "lat": 51.5 + random.uniform(-0.02, 0.02),
        "lon": -0.12 + random.uniform(-0.03, 0.03),
    }
    for n in range(5000)
]


def read_steadily():
    with socket.socket() as link:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        link.settimeout(20)
        link.connect(("127.0.0.1", BASE + 1))
        link.sendall(f"GET {TARGET} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {rig.token}\r\n\r\n".encode())
        data = link.recv(8192)
        start = time.time()
        if not data.startswith(b"HTTP/1.1 200"):
            sys.exit(2)
        try:
            while not data.endswith((b"\r\n0\r\n\r\n", b"}", b"}\n")) or b'"sent_at"' not in data:
                if not (piece := link.recv(8192)):
                    return "reset"
                data += piece
                time.sleep(max(0, start + len(data) / BYTES_PER_S - time.time()))
        except ConnectionResetError:
            return "reset"
        return "whole"


def verify():
    while True:
        rig.call("GET", AREA + "&confidence=1&mode=count&wait_ms=1000", headers={"X-Api-Key": key})
        time.sleep(0.2)


with Rig(1) as rig:
    rig.start_gateway({row["id"]: 9 for row in rows[:2000]})
    rig.must("POST", "/v1/sensors", rows)
    key = rig.must("PUT", "/v1/keys/other", {"queries_per_s": 100})["secret"]
    threading.Thread(target=verify, daemon=True).start()
    time.sleep(5)
    counts = collections.Counter(read_steadily() for _ in range(8))
print(dict(counts))
sys.exit(int(counts["reset"] > 0))
