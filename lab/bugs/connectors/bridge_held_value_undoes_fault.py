#!/usr/bin/env python3
"""A value that was held up replaces a later MQTT message that has no time.

Promise: P108 and P125: a push never replaces a later reading.

Steps: Each of 40 docks takes a reading of 12 bikes, and 0.1 s later publishes "out of service" with no time. Those
moments fall at every point between the bridge's pings. The readings are published 3 s after the last fault. With
--control, they were taken 5 s before their faults.

Expected: no dock matches. Got: half or more do.

Cause: The fault is dated by the last ping, which may come before the reading.
"""

import time

from rig import until
from sources import (
    CONTROL,
    OneServer,
    Publisher,
    await_ready,
    iso,
    register,
    search,
    start_bridge,
    start_broker,
    verdict,
)

IDS = [f"d{n}" for n in range(40)]

with OneServer() as rig:
    register(rig, [*IDS, "last"])
    start_broker(rig)
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}")
    await_ready(rig, "bridge")
    publisher, held = Publisher(), []
    time.sleep(3)
    for n, id in enumerate(IDS):
        taken = time.time() - 5 * CONTROL
        held.append((f"docks/{id}", {"value": 12, "time": iso(taken) if n % 2 else int(taken)}))
        time.sleep(0.1)
        publisher.publish([(f"docks/{id}", {"out_of_service": True})])
    time.sleep(3)
    publisher.publish([*held, ("docks/last", 9)])
    until(lambda: search(rig)["last"]["label"] == "predicted-match", "the last message", 30)
    time.sleep(3)
    rows = search(rig)
    wrong = sum(rows[id]["label"] == "predicted-match" for id in IDS)
    verdict(wrong, f"{wrong} of {len(IDS)} broken docks match")
