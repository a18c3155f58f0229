#!/usr/bin/env python3
"""One large message on a subscribed topic blocks the MQTT bridge for good, if it takes over 10 s to arrive.

Promise: P127 (docs/sensors/mqtt.md): a message that is unusable or has over 256 KiB is logged and skipped, and "is
not tried again". P111: the messages behind it are saved.

Steps: The bridge has --format json, which subscribes to #, and a link of 10 Mbit/s to its broker. Someone publishes
a firmware image of 20 MB at QoS 1, and then a dock publishes a dated count. --control makes the image 2 MB.

Expected: the image is skipped after 16 s, and the count is saved. Got: every 11 s the bridge hangs up with "Timeout
while waiting for PINGRESP", and the broker starts the image anew. No later message is saved, also after a restart.
The log suspects a second client. At 1 Mbit/s a camera frame of 1.5 MB is enough, by the same sum.

Cause: Subscription.open sends no Maximum Packet Size, and MessageReader.read checks the size only once all has
arrived. With KEEP_ALIVE_SECONDS = 5, the library gives up a connection on which no whole packet has come for 10 s.

Showed: 3 of 3 runs, with Mosquitto 2.0.11 and 2.0.20.
"""

import time

from sources import (
    CONTROL,
    OneServer,
    Publisher,
    RELAY_PORT,
    Relay,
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

OPTIONS = ["--format", "json", "--time-path", "/time"]

with OneServer() as rig:
    register(rig, ["d1"])
    start_broker(rig)
    Relay(down=1_250_000)
    start_bridge(rig, *OPTIONS, port=RELAY_PORT)
    await_ready(rig, "bridge")
    publisher = Publisher()
    publisher.publish([("firmware/image", b"x" * (2_000_000 if CONTROL else 20_000_000))])
    publisher.publish([("docks", {"id": "d1", "value": 12, "time": time.time()})])

    def saved():
        return values(rig)["d1"] == 12

    in_time = within(50, saved)
    print("\n".join(line[:200] for line in log(rig, "bridge").splitlines()[-5:]))
    if not in_time:
        stop(rig, "bridge")
        start_bridge(rig, *OPTIONS, port=RELAY_PORT)
        print("A restart", "helps" if within(45, saved) else "does not help")
    verdict(not in_time, f"the count behind the image is {'' if in_time else 'not '}saved")
