#!/usr/bin/env python3
"""A backlog of more bytes than its heap ends the MQTT bridge at every start, though each message is within the limit.

Promise: P111 (docs/sensors/mqtt.md): "a restart of the bridge or the servers loses nothing". P127: an unusable
message is logged and skipped. P128: it exits only if it is refused.

Steps: The bridge has --format json, which subscribes to #, and -Xmx400m, as in docs/sensors/gateway.md. While it is
stopped, cameras publish 2,500 frames of 200 kB at QoS 1, and a dock then publishes a dated count. The bridge is
started again each time that it exits, as systemd would. --control publishes 250 frames.

Expected: the frames are skipped, and the count is saved. Got: "Terminating due to java.lang.OutOfMemoryError" at
each start. Nothing is acknowledged, so the backlog only grows.

Cause: Subscription.WINDOW_MESSAGES bounds the messages (20,000) and not their bytes, and the library keeps each
payload until it is acknowledged. Not even a refused one is acknowledged before MqttBridge.run, which waits for the
SUBACK behind the backlog.

Showed: 3 of 3 runs, with Mosquitto 2.0.11 and 2.0.20, at all three starts of each.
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
    values,
    verdict,
    within,
)

with OneServer() as rig:
    register(rig, ["d1"])
    start_broker(rig)
    start_bridge(rig, "--format", "json")
    await_ready(rig, "bridge")
    stop(rig, "bridge")
    publisher = Publisher()
    publisher.publish([("cameras/frame", b"x" * 200_000)] * (250 if CONTROL else 2500))
    publisher.publish([("docks", {"id": "d1", "value": 12, "time": time.time()})])

    saved, exits = lambda: values(rig)["d1"] == 12, 0
    while exits < 3:
        start_bridge(rig, "--format", "json")
        within(60, lambda: saved() or rig.processes["bridge"].poll() is not None)
        if rig.processes["bridge"].poll() is None:
            break
        exits += 1
        print(
            "The bridge exited with",
            rig.processes["bridge"].poll(),
            "and said:",
            log(rig, "bridge").splitlines()[-1][:200],
        )
    if not saved() and exits < 3:
        print("\n".join(line[:200] for line in log(rig, "bridge").splitlines()[-5:]))
    verdict(exits or not saved(), f"the bridge exited {exits} times, and the count is {'' if saved() else 'not '}saved")
