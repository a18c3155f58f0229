#!/usr/bin/env python3
"""A lead: with MQTT 3.1.1 and over 65,535 messages waiting, packet ids come round, so the wrong one may be
acknowledged.

Promise: P111.

Steps: 70,000 docks each publish once while the bridge is down. It starts, and is restarted once it has saved some.
--control has 1,000 docks.
"""

import time

from rig import until
from sources import (
    CONTROL,
    OneServer,
    Publisher,
    await_ready,
    log,
    register,
    start_bridge,
    start_broker,
    stop,
    values,
    verdict,
    within,
)

IDS = [f"d{n}" for n in range(1_000 if CONTROL else 70_000)]
OPTIONS = ["--format", "json", "--topic", "docks/{id}", "--time-path", "/time", "--mqtt-version", "3.1.1"]

with OneServer() as rig:
    register(rig, IDS)
    start_broker(rig)
    start_bridge(rig, *OPTIONS)
    await_ready(rig, "bridge")
    stop(rig, "bridge")
    Publisher().publish([(f"docks/{id}", {"value": 7, "time": time.time()}) for id in IDS])
    start_bridge(rig, *OPTIONS)
    until(lambda: "Saved the first" in log(rig, "bridge"), "the first readings", 60)
    stop(rig, "bridge")
    start_bridge(rig, *OPTIONS)

    def saved():
        return sum(value == 7 for value in values(rig).values())

    within(180, lambda: time.sleep(5) or saved() == len(IDS))
    print(log(rig, "bridge")[-600:])
    verdict(saved() < len(IDS), f"{saved()} of {len(IDS)} messages are saved")
