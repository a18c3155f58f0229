#!/usr/bin/env python3
"""The repeat of an MQTT message with a time in whole seconds undoes a later message that has no time.

Promise: P108 and P125: a push is safe to repeat in any order, and never replaces a later reading. If either of two may be
the later, "the sensor is `unchecked`" (docs/reference/pushes.md).

Steps: `repeated` publishes 12 bikes with the true time in whole seconds, and 0.3 s later "out of service" with no time.
Three seconds later the first message is published again, as QoS 1 allows. `late` is the same, but its first message was held
up, and so comes only once. With --control the times have milliseconds.

Expected: as in the control, the broken docks do not match.
Got: both are predicted matches.

Cause: ArrivalTimes.afterUndated takes any message of that second that arrives later to have been measured later, even
seconds after that second has ended, and even if it has seen the same message before. MqttBridge.takeUndated then pushes
it with a later date or as a correction.

It uses connectors/sources.py.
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

IDS = ["repeated", "late"]

with OneServer() as rig:
    register(rig, IDS)
    start_broker(rig)
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}")
    await_ready(rig, "bridge")
    publisher = Publisher()
    time.sleep(4.2 - time.time() % 1)
    reading = {"value": 12, "time": iso(time.time()) if CONTROL else int(time.time())}
    publisher.publish([("docks/repeated", reading)])
    time.sleep(0.3)
    publisher.publish([(f"docks/{id}", {"out_of_service": True}) for id in IDS])
    until(lambda: all(row["probability"] == 0 for row in search(rig).values()), "the faults", 30)
    time.sleep(3)
    publisher.publish([(f"docks/{id}", reading) for id in IDS])
    time.sleep(4)
    rows = search(rig)
    print(*rows.values(), sep="\n")
    wrong = [id for id, row in rows.items() if row["label"] == "predicted-match"]
    verdict(wrong, f"broken docks that match: {wrong}")
