#!/usr/bin/env python3
"""If each push takes over two seconds, however small, the bridge saves under 50 readings a second, and falls behind.

Promise: P111, P127, and docs/sensors/mqtt.md ("sends batches that its link carries in two seconds").

Steps: the link to the cluster has no limit on bytes, but answers come 2.2 s late, as over a congested satellite link.
Publish 10,000 dated messages. --control delays the answers by 0.2 s.

Expected: all are saved within 90 s, since two requests can carry them. Got: about 4,000 are.

Cause: BatchSize.sent takes all of a request's time for transmission. So it stays at the least size, 100 readings,
although a smaller batch is no quicker, and Uploader has one request out at a time.
"""

import queue
import threading
import time

from rig import BASE
from sources import (
    CONTROL,
    RELAY_PORT,
    OneServer,
    Publisher,
    Relay,
    await_ready,
    iso,
    register,
    start_bridge,
    start_broker,
    values,
    verdict,
    within,
)

IDS = [f"s{n}" for n in range(10_000)]


class Distant(Relay):
    def _copy(self, source, sink, way):
        if way == "up":
            return super()._copy(source, sink, way)
        flying = queue.Queue()

        def deliver():
            while True:
                due, data = flying.get()
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)

        threading.Thread(target=deliver, daemon=True).start()
        while data := source.recv(65536):
            flying.put((time.monotonic() + (0.2 if CONTROL else 2.2), data))


with OneServer() as rig:
    register(rig, IDS)
    start_broker(rig)
    Distant({RELAY_PORT: BASE + 1})
    start_bridge(rig, "--format", "json", ports=[RELAY_PORT])
    await_ready(rig, "bridge")
    start = time.time()
    Publisher().publish([("docks", {"id": id, "value": 7, "time": iso(start)}) for id in IDS])

    def saved():
        time.sleep(1)
        return list(values(rig).values()).count(7)

    verdict(
        not within(90, lambda: saved() == len(IDS)), f"{saved()} of {len(IDS)} saved in {time.time() - start:.0f} s"
    )
