#!/usr/bin/env python3
"""One MQTT 5 message with a wildcard in its Response Topic blocks the bridge for good.

Promise: P127 (docs/sensors/mqtt.md): "When it cannot use a message, it names the topic and the cause, acknowledges
the message and carries on." P111: the messages behind it are saved.

Steps: A dock publishes a good count at QoS 1 with the Response Topic replies/d1/#, which Debian's Mosquitto 2.0.11
passes on. Another dock then publishes a count. --control uses replies/d1. A broker that refuses the first message
passes this script.

Expected: the second count is saved. Got: the bridge hangs up every second, the broker resends the first message, and
nothing is saved again, also after a restart. The log names no topic, and suspects a second client.

Cause: the client library's decoder ends the connection without an acknowledgement, and Subscription.disconnected
takes that to pass.

Showed: 2 of 2 runs.
"""

import time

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
    text,
    values,
    verdict,
    within,
)

OPTIONS = ["--format", "json", "--topic", "docks/{id}", "--time-path", "/time"]

with OneServer() as rig:
    register(rig, ["d1", "d2"])
    start_broker(rig)
    start_bridge(rig, *OPTIONS)
    await_ready(rig, "bridge")
    response_topic = "replies/d1" if CONTROL else "replies/d1/#"
    try:
        Publisher().publish(
            [("docks/d1", {"value": 7, "time": time.time()})], properties=b"\x08" + text(response_topic)
        )
    except (ConnectionError, AssertionError, IndexError):
        print("This broker refuses the message")
    Publisher().publish([("docks/d2", {"value": 12, "time": time.time()})])

    def saved():
        return values(rig)["d2"] == 12

    if not within(25, saved):
        print("Not saved after 25 s. Restarting the bridge")
        stop(rig, "bridge")
        start_bridge(rig, *OPTIONS)
        within(25, saved)
    print("\n".join(line[:230] for line in log(rig, "bridge").splitlines()[-4:]))
    verdict(not saved(), f"the good message for d2 is {'' if saved() else 'not '}saved")
