#!/usr/bin/env python3
"""In a flood that keeps dialling, the operator, health checks and a modest app get no reply on new connections.

Promise: P68 (health checks are always served, the operator has room, and only apps over their share are refused).

Steps: one server on one core with 256 MB, which takes 4,096 connections. Two processes flood it in three ways, for
12 s each: they dial without end and say nothing; they do so with a search on each connection; and they keep 1,000
connections full of searches. Meanwhile the others each ask on new connections, and wait 10 s. Two seconds after
each flood, the flooding app must be served again. With --control there is no flood.

Expected: only 200s.
"""

import collections
import multiprocessing
import os
import resource
import selectors
import socket
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Lone, run
from rig import BASE

SECONDS, MOST_OPEN = 12, 6_000
IP_BIND_ADDRESS_NO_PORT = 24
SEARCH = "/v1/search?kind=bike-dock&gte=5&wait_ms=0&lat=51.5&lon=0&radius=2km"


def dial(request):
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    link.setblocking(False)
    if "--other-host" in sys.argv:
        link.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        link.bind(("127.0.0.2", 0))
    link.connect_ex(("127.0.0.1", BASE + 1))
    offer(link, request)
    return link


def offer(link, request):
    try:
        link.send(request)
    except OSError:
        pass


def keep_dialling(request):
    links, end = collections.deque(), time.time() + SECONDS
    while time.time() < end:
        links.append(dial(request))
        if len(links) > MOST_OPEN:
            links.popleft().close()


def keep_asking(request):
    selector, end = selectors.DefaultSelector(), time.time() + SECONDS
    for _ in range(500):
        selector.register(dial(request * 32), selectors.EVENT_READ)
    while time.time() < end:
        for key, _ in selector.select(0.1):
            try:
                offer(key.fileobj, request * key.fileobj.recv(1 << 20).count(b"HTTP/1.1 "))
            except OSError:
                selector.unregister(key.fileobj)


def watch(call):
    statuses, slowest, end = collections.Counter(), 0, time.time() + SECONDS - 1
    while (start := time.time()) < end:
        statuses[call()[0]] += 1
        slowest = max(slowest, time.time() - start)
        time.sleep(0.1)
    return statuses, slowest


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    with Lone("--threads", "1", heap="256m") as rig:
        os.sched_setaffinity(0, cores)
        place = {"kind": "bike-dock", "lat": 51.5, "reads_per_hour": 0}
        rig.register([{"id": f"d{n}", "lon": n * 1e-5, **place} for n in range(500)])
        greedy, modest = rig.key("greedy", queries_per_s=1e6), rig.key("modest", queries_per_s=100)
        for _ in range(2_000):
            rig.call("GET", SEARCH + "&limit=10", headers=greedy)
        search = f"GET {SEARCH} HTTP/1.1\r\nHost: a\r\nX-Api-Key: {greedy['X-Api-Key']}\r\n\r\n".encode()
        calls = {
            "/healthz": lambda: rig.call("GET", "/healthz", headers={}, timeout=10),
            "the operator's write": lambda: rig.call("PUT", "/v1/keys/k", {"queries_per_s": 1}, timeout=10),
            "the modest app": lambda: rig.call("GET", SEARCH, headers=modest, timeout=10),
        }
        floods = {
            "Silent connections": (keep_dialling, b""),
            "Connections with a search": (keep_dialling, search),
            "Pipelined searches": (keep_asking, search),
        }
        broken = False
        for title, (flood, request) in floods.items():
            processes = [multiprocessing.Process(target=flood, args=[request]) for _ in range(0 if CONTROL else 2)]
            [process.start() for process in processes]
            with ThreadPoolExecutor() as pool:
                for name, (statuses, slowest) in zip(calls, pool.map(watch, calls.values()), strict=True):
                    print(f"{title}, {name}: {dict(statuses)}, the slowest in {slowest:.1f} s")
                    broken |= set(statuses) != {200}
            [process.join() for process in processes]
            time.sleep(2)
            after = collections.Counter(rig.call("GET", SEARCH, headers=greedy, timeout=2)[0] for _ in range(10))
            print(f"{title}, afterwards: {dict(after)}", rig.ended() or "")
            broken |= set(after) != {200}
        return broken


run(check)
