#!/usr/bin/env python3
"""With no fault, a client that reads a listing steadily has its connection reset, a fifth of a second into the reply.

Promise: P28, "outside faults answers are whole 200s (target 99.9%)" (docs/results/scale.md).
docs/reference/limits.md (P149) lets an unread answer be reset when its verification runs out, but this reader never
stops, and the server may always relabel instead.
Steps: 5,000 docks, of which 2,000 can be read. Another app verifies docks in the area, so that some verification is
always about to run out. The client lists the area with default parameters, and reads at 2 MB/s in packets of 1,400
bytes, as over a 16 Mbit/s link.
Expected: whole answers (one failure is allowed). Got: 18 of 37, 12 of 43 and 9 of 40 were reset, 0.1 to 0.3 s after
their first byte.
Cause: wire.AnswerEncoder keeps a row verified if it has MARGIN_NANOS (20 ms) left, however fast the reader is. If
the socket does not take the last piece at once, Transfer.watchExpiry and ExpiryGuard reset the connection as soon as
that one row runs out. --control leaves out the other app and all reads of sensors, so that no row is verified. Seen
in every run.
"""

import collections
import random
import socket
import sys
import threading
import time

from rig import BASE, Rig

BYTES_PER_S, TRIES = 2_000_000, 60
AREA = "/v1/search?kind=bike-dock&lat=51.5&lon=-0.12&radius=4km&gte=5"
control = "--control" in sys.argv
random.seed(1)
rows = [
    {
        "id": f"d{n}",
        "kind": "bike-dock",
        "gateway": "g",
        "reads_per_hour": 30 * (n < 2000 and not control),
        "lat": 51.5 + random.uniform(-0.02, 0.02),
        "lon": -0.12 + random.uniform(-0.03, 0.03),
    }
    for n in range(5000)
]


def read_steadily(token):
    with socket.socket() as link:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        link.settimeout(20)
        link.connect(("127.0.0.1", BASE + 1))
        link.sendall(f"GET {AREA} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        data = link.recv(16384)
        start = time.time()
        try:
            while (
                not data.endswith(b"\r\n0\r\n\r\n") and data.startswith(b"HTTP/1.1 200") and (piece := link.recv(16384))
            ):
                data += piece
                time.sleep(max(0, start + len(data) / BYTES_PER_S - time.time()))
        except ConnectionResetError:
            return "reset", len(data), time.time() - start
        return "whole" if data.endswith(b"\r\n0\r\n\r\n") else "other", len(data), time.time() - start


with Rig(2) as rig:
    rig.start_gateway({row["id"]: 9 for row in rows[:2000]})
    rig.must("POST", "/v1/sensors", rows)
    key = rig.must("PUT", "/v1/keys/other", {"queries_per_s": 100})["secret"]

    def verify():
        while not control:
            rig.call("GET", AREA + "&confidence=1&mode=count&wait_ms=1000", server=2, headers={"X-Api-Key": key})
            time.sleep(0.2)

    threading.Thread(target=verify, daemon=True).start()
    for _ in range(6):
        rig.call("GET", AREA)
        time.sleep(0.5)
    end = time.time() + 40
    results = [read_steadily(rig.token) for _ in range(TRIES) if time.time() < end]
counts = collections.Counter(outcome for outcome, _, _ in results)
print(
    dict(counts),
    "Examples:",
    [f"{outcome} at {size:,} bytes, {took:.2f} s after the first" for outcome, size, took in results[:4]],
)
sys.exit(int(counts["reset"] > 0))
