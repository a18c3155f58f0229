#!/usr/bin/env python3
"""A stranger who may not even search has the server reset the large answers of apps with keys.

Promise: P68 and P70 (docs/reference/limits.md, docs/operating/security.md: only callers over their share lose, and
strangers cannot crowd out apps with keys). limits.md does state the limit of 128 full readers, but not that any
caller can spend it for all.

Steps: `anonymous_queries_per_s=0`. An app reads answers of 1.1 MB steadily at 8 Mbit/s. A stranger has one HTTP/2
connection for each loop, with a stream window of 0, and asks for `/openapi.yaml` 375 times a second on each (13
kB/s). With --control the stranger reads those replies.

Expected: the stranger loses its own streams. Got: the app's connections are reset in mid-answer.

Cause: HttpLane.blocked keeps one list for all callers, and cuts the entry that has been there longest. The
stranger's streams, which cost it nothing, push out any reader whose socket is full for a moment.

How often: every run.
"""

import collections
import http.client
import socket
import struct
import threading
import time

from common import CONTROL, Lone, require, run
from rig import BASE

SEARCH = "/v1/search?kind=parking-bay&gte=1&wait_ms=0"
BYTES_PER_S = 1_000_000


def frame(kind, flags, stream, payload):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def stranger(stop):
    """Asks for a public file 375 times a second. It gives the replies no window, or with --control all that they need."""
    connection = socket.create_connection(("127.0.0.1", BASE + 1))
    connection.sendall(
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
        + frame(4, 0, 0, struct.pack(">HI", 4, 1 << 20 if CONTROL else 0))
        + frame(8, 0, 0, struct.pack(">I", 2_000_000_000))
    )
    threading.Thread(target=lambda: all(iter(lambda: connection.recv(1 << 20), b"")), daemon=True).start()
    path, stream = b"/openapi.yaml", 1
    head = b"\x82\x86\x04" + bytes([len(path)]) + path + b"\x01\x09127.0.0.1"
    while not stop.wait(0.4):
        connection.sendall(b"".join(frame(1, 5, stream + 2 * i, head) for i in range(150)))
        stream += 300


def read_answer(key):
    """Reads one answer steadily, as over a link of 8 Mbit/s."""
    connection = http.client.HTTPConnection("127.0.0.1", BASE + 1)
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    connection.sock.settimeout(30)
    connection.sock.connect(("127.0.0.1", BASE + 1))
    try:
        connection.request("GET", SEARCH, headers=key)
        reply, size, start = connection.getresponse(), 0, time.time()
        while piece := reply.read(16 << 10):
            size += len(piece)
            time.sleep(max(0, start + size / BYTES_PER_S - time.time()))
        return f"{reply.status}, {size / 1e6:.1f} MB"
    except (OSError, http.client.HTTPException):
        return "reset"
    finally:
        connection.close()


def check():
    with Lone() as rig:
        rig.register(
            [
                {
                    "id": f"parking-bay-{i}",
                    "kind": "parking-bay",
                    "lat": 51.1 + i // 100 * 0.001,
                    "lon": i % 100 * 0.001,
                    "reads_per_hour": 0,
                }
                for i in range(10000)
            ],
            10000,
        )
        rig.must("PATCH", "/v1/settings", {"anonymous_queries_per_s": 0})
        key = rig.key("app", queries_per_s=100)
        require(read_answer(key).startswith("200"), "the answer failed beforehand")
        stop = threading.Event()
        for _ in range(4):
            threading.Thread(target=stranger, args=[stop], daemon=True).start()
        time.sleep(2)
        outcomes = collections.Counter(read_answer(key) for _ in range(12))
        stop.set()
        print("The app's answers:", dict(outcomes))
        return outcomes["reset"] > 0


run(check)
