#!/usr/bin/env python3
"""A herd on small servers fails other apps' queries, or outlasts itself.

Promise: P68 (only apps over their share are refused) and P28 (outside faults, answers are whole).

Steps: four servers with one core each hold 4,000 docks in small shards. One app sends 5,000 near-identical searches
within a second, over several shards, three times. Another app asks every server about the same place and a distant
one meanwhile. Five seconds after the herd's last reply, its own app must be served again. With --control the herd
has 20 searches.

Expected: the other app gets only complete answers. The herd itself may be refused.
"""

import asyncio
import collections
import os
import random
import resource
import time
from concurrent.futures import ProcessPoolExecutor

from common import CONTROL, Several, run
from rig import BASE

HERD = 20 if CONTROL else 5_000
SEARCH = "/v1/search?kind=bike-dock&gte=5&lat={:.5f}&lon=0&radius=2km"


class OneCoreEach(Several):
    def start(self, n, *more):
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, {sorted(cores)[-n % len(cores)]})
        super().start(n, "--threads", "1", *more[2:])
        os.sched_setaffinity(0, cores)


async def ask(n, key):
    await asyncio.sleep(n / HERD)
    try:
        async with asyncio.timeout(30):
            reader, writer = await asyncio.open_connection("127.0.0.1", BASE + 1 + n % 4)
            writer.write(f"GET {SEARCH.format(51.5 + n * 1e-6)} HTTP/1.0\r\nX-Api-Key: {key}\r\n\r\n".encode())
            reply = await reader.read()
            writer.close()
            return reply[9:12].decode()
    except OSError:
        return "none"


async def ask_all(key):
    return collections.Counter(await asyncio.gather(*(ask(n, key) for n in range(HERD))))


def herd(key):
    return asyncio.run(ask_all(key))


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    random.seed(1)
    with ProcessPoolExecutor(1) as pool, OneCoreEach(4, heap="512m") as rig:
        rig.must("PATCH", "/v1/settings", {"shard_sensors": 500, "replicas": 3})
        rows = [
            {"id": f"d{n}", "lat": 51.5 + random.uniform(-0.05, 0.05), "lon": random.uniform(-0.05, 0.05)}
            for n in range(4_000)
        ]
        rig.start_gateway({row["id"]: 5 for row in rows})
        rig.register([{"kind": "bike-dock", "gateway": "g", **row} for row in rows])
        crowd, other = rig.key("crowd", queries_per_s=1e5), rig.key("other", queries_per_s=1e3)

        def look(key):
            outcomes = collections.Counter()
            for server in rig.servers:
                for lat in (51.5, 51.55):
                    status, reply = rig.call("GET", SEARCH.format(lat) + "&wait_ms=0", server=server, headers=key)
                    outcomes["whole" if reply.get("complete") else f"{status} {reply.get('detail', 'incomplete')}"] += 1
            return outcomes

        end = time.time() + 20
        while time.time() < end:
            look(other)
        rig.heal()
        broken = False
        for _ in range(3):
            start, replies, beside = time.time(), pool.submit(herd, crowd["X-Api-Key"]), collections.Counter()
            while not replies.done():
                beside += look(other)
            print(f"The herd took {time.time() - start:.1f} s: {dict(replies.result())}. Beside it: {dict(beside)}")
            time.sleep(5)
            after = look(crowd)
            print("Afterwards:", dict(after))
            broken |= set(beside + after) != {"whole"}
        return broken


run(check)
