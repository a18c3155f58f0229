#!/usr/bin/env python3
"""After the broker crashes, the MQTT bridge never again hears a topic that was added since the broker last saved, and
logs nothing.

Promise: P111, and docs/sensors/mqtt.md, "Lose no messages in a restart". The lost messages are published after the
crash, while the bridge is connected.

Steps: Mosquitto has `persistence true`, and so saves every 30 minutes. The bridge follows north/{id}, and the broker
saves. Restart the bridge with south/{id} too. Kill the broker and start it again. Once the bridge is connected, publish
on both topics that the docks are empty. --control stops the broker with SIGTERM, so that it saves.

Got: the southern dock stays a predicted match with 12 bikes.

Cause: Subscription.connected subscribes only to what it has not been granted if the broker has a session, though that
may be an older one.
"""

import os
import time

from rig import until
from sources import (
    CONTROL,
    OneServer,
    Publisher,
    await_ready,
    log,
    register,
    search,
    start_bridge,
    start_broker,
    stop,
    values,
    verdict,
    within,
)

OPTIONS = ["--format", "json", "--time-path", "/time", "--topic", "north/{id}"]


def publish(value):
    Publisher().publish([(topic, {"value": value, "time": time.time()}) for topic in ("north/n", "south/s")])


with OneServer() as rig:
    register(rig, ["n", "s"])
    start_broker(rig)
    start_bridge(rig, *OPTIONS)
    await_ready(rig, "bridge")
    rig.signal("broker", "USR1")  # Saves now, as it does every 30 minutes.
    until(lambda: os.path.exists(rig.folder + "/mosquitto.db"), "the broker's file", 20)
    stop(rig, "bridge")
    start_bridge(rig, *OPTIONS, "--topic", "south/{id}")
    await_ready(rig, "bridge")
    publish(12)
    until(lambda: set(values(rig).values()) == {12}, "the first readings")

    if CONTROL:
        stop(rig, "broker")
    else:
        rig.kill("broker")
    start_broker(rig)
    until(lambda: log(rig, "bridge").count("Connected to") > 1, "the new connection", 60)
    time.sleep(2)
    heard = within(20, lambda: publish(0) or set(values(rig).values()) == {0})
    print(log(rig, "bridge").splitlines()[-1])
    verdict(not heard, f"both docks are empty, and show {values(rig)}; the southern is {search(rig)['s']['label']}")
