#!/usr/bin/env python3
"""For 12 s after a pause, the MQTT bridge dates new messages by the start of that pause, so they lose to older
readings.

Promise: P127 and P22 (docs/sensors/mqtt.md): a message with no time that is published while the bridge is connected
is "dated by its arrival".

Steps: The bridge is stopped by SIGSTOP for 30 s, in which the dock's count of 12 reaches the cluster by another way.
The bridge goes on, and has connected again. Only then does the dock publish a bare 0. --control waits 15 s more
before that.

Expected: 0 bikes. Got: the 0 is dated over 30 s before it was published, and is counted as late. The dock goes on
matching.

Cause: ArrivalTimes.dateMillis goes by Stalls, which doubts all that is heard for CATCH_UP_MILLIS, even on a clean
connection that was made after the pause, on which nothing can have waited.

Showed: 2 of 2 runs.
"""

import time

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
    unix,
    until,
    values,
    verdict,
)

with OneServer() as rig:
    register(rig, ["d1", "d2", "d3"])
    start_broker(rig)
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}")
    await_ready(rig, "bridge")
    rig.signal("bridge", "STOP")
    time.sleep(5)
    rig.must("POST", "/v1/readings", [{"id": "d1", "value": 12, "taken_at": iso(time.time())}])
    time.sleep(25)
    rig.signal("bridge", "CONT")
    publisher = Publisher()
    until(lambda: publisher.publish([("docks/d2", 1)]) or values(rig)["d2"], "the new connection", 30)
    time.sleep(15 if CONTROL else 0)

    published = time.time()
    publisher.publish([("docks/d1", 0), ("docks/d3", 1)])
    until(lambda: values(rig)["d3"], "the last message", 30)
    rows = search(rig, "kind=bike-dock&gte=5&reject_below=0")
    print(
        f"The messages are dated {published - unix(rows['d3']['reading']['taken_at']):.0f} s before they were published"
    )
    verdict(
        rows["d1"]["reading"]["value"] != 0,
        f"the dock has {rows['d1']['reading']['value']} bikes, and is {rows['d1']['label']}",
    )
