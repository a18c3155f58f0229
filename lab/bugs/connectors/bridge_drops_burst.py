#!/usr/bin/env python3
"""The MQTT bridge drops most of a burst of QoS 0 messages, while it is connected and the cluster is healthy.

Promise: P127 (docs/sensors/mqtt.md): at QoS 0 the bridge holds the newest 200,000 readings, and its totals count
every problem.

Steps: 100,000 sensors each publish one dated message at QoS 0, at the same moment. With --retained, they did so
earlier with the retain flag, and the bridge is merely started. --control spreads the messages over 40 s.

Expected: all are saved. Got: about a quarter are. The others are logged, one line each, as "QoS 0 publish message
dropped", and the totals say "0 refused". Messages with no time always take this path, whatever their QoS. How many
are lost depends on the bridge's CPU.

Cause: Subscription.open sets receiveMaximum(20,000), which the client library also takes as the length of its queue
for QoS 0. That queue lies before MqttBridge.takeDated, which parses each message, and so before PushQueue and its
200,000.

Showed: 5 of 5 runs, with Mosquitto 2.0.11 and 2.0.20. One had --retained, and in one the cores were over 40% idle.
"""

import sys
import time

from sources import (
    CONTROL,
    OneServer,
    Publisher,
    await_ready,
    iso,
    json,
    log,
    register,
    start_bridge,
    start_broker,
    stop,
    values,
    verdict,
    within,
)

SENSORS, RETAINED = 100_000, "--retained" in sys.argv and not CONTROL

with OneServer() as rig:
    ids = [f"d{n}" for n in range(SENSORS)]
    register(rig, ids)
    start_broker(rig)

    def publish():
        publisher, body = Publisher(), json.dumps({"value": 12, "time": iso(time.time())}).encode()
        for first in range(0, SENSORS, 2500):
            publisher.publish([(f"docks/{id}", body) for id in ids[first : first + 2500]], qos=0, retain=RETAINED)
            time.sleep(1 if CONTROL else 0)
        publisher.publish([("other", 0)])  # Its acknowledgement shows that the broker has all of them.

    if RETAINED:
        publish()
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}", "--time-path", "/time")
    await_ready(rig, "bridge")
    if not RETAINED:
        publish()

    def saved():
        return sum(value == 12 for value in values(rig).values())

    within(45, lambda: time.sleep(5) or saved() == SENSORS)
    stop(rig, "bridge")
    lines = log(rig, "bridge").splitlines()
    print(sum("dropped" in line for line in lines), 'lines of the log say "dropped". The others are:')
    print("\n".join(line[:200] for line in lines if "dropped" not in line))
    assert "being dropped" not in log(rig, "broker") and not any(
        "No connection" in line for line in lines
    ), "the broker lost messages"
    verdict(saved() < SENSORS, f"{saved()} of {SENSORS} readings are saved")
