#!/usr/bin/env python3
"""A message with no time that waits at a paused broker looks fresh.

Promise: P23.

Steps: 20 docks are connected. The broker is paused, each publishes a bare value, and it resumes 7 s later.
--control leaves the pause out.
"""

import time

from rig import until
from sources import CONTROL, OneServer, Publisher, await_ready, register, start_bridge, start_broker, unix, verdict

IDS = [f"d{n}" for n in range(20)]

with OneServer() as rig:
    register(rig, IDS)
    start_broker(rig)
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}")
    await_ready(rig, "bridge")
    publishers = {id: Publisher() for id in IDS}
    if not CONTROL:
        rig.signal("broker", "STOP")
    time.sleep(1.5)
    for id, publisher in publishers.items():
        publisher.publish([(f"docks/{id}", 7)], qos=0)
    published = time.time()
    time.sleep(7)
    rig.signal("broker", "CONT")
    readings = [until(lambda: rig.must("GET", f"/v1/sensors/{id}").get("reading"), id, 30) for id in IDS]
    late = max(unix(reading["taken_at"]) for reading in readings) - published
    verdict(late > 2, f"a message is dated {late:.1f} s after it was published")
