#!/usr/bin/env python3
"""An MQTT message with no time is dated after it was published, if its link stalls between two pings.

Promise: P23 (`age_s` is never younger than the evidence) and P127.

Steps: For each of 12 docks, stall the link from the broker, publish a bare 9, and free the link 0.5 s later. The stalls
fall at different points between the pings. Then, for each of 12 others, verify 12 bikes with a search, and publish a
bare 0 just after the answer. --control leaves out the stalls.

Expected: no reading is dated after its message was acknowledged, and no emptied dock matches. Got: dates 0.5 s late.

Cause: Pings took a message's arrival for its time while no ping was overdue.
"""

import time

from sources import (
    CONTROL,
    RELAY_PORT,
    OneServer,
    Publisher,
    Relay,
    await_ready,
    register,
    search,
    start_bridge,
    start_broker,
    unix,
    verdict,
    within,
)

READ, STALLED = [f"r{n}" for n in range(12)], [f"s{n}" for n in range(12)]

with OneServer() as rig:
    register(rig, STALLED)
    rig.start_gateway(dict.fromkeys(READ, 12))
    start_broker(rig)
    link = Relay()
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}", port=RELAY_PORT)
    await_ready(rig, "bridge")
    publisher, late, matching = Publisher(), 0, 0
    for id in STALLED:
        if not CONTROL:
            link.flowing.clear()
        publisher.publish([(f"docks/{id}", 9)])
        published = time.time()
        time.sleep(0.5)
        link.flowing.set()
        reading = within(20, lambda: rig.must("GET", f"/v1/sensors/{id}").get("reading"))
        late += unix(reading["taken_at"]) > published + 0.01
        time.sleep(0.8)
    for n, id in enumerate(READ):
        rig.must("PUT", f"/v1/sensors/{id}", {"kind": "bike-dock", "gateway": "g", "lat": 52, "lon": n / 10})
        near = f"kind=bike-dock&gte=5&lat=52&lon={n / 10}&radius=50m"
        assert search(rig, near + "&confidence=1&wait_ms=4000")[id]["label"] == "verified-match"
        time.sleep(0.1)
        rig.values[id] = 0
        publisher.publish([(f"docks/{id}", 0)])
        time.sleep(1.2)
        matching += search(rig, near + "&wait_ms=0")[id]["label"].endswith("-match")
    verdict(late or matching, f"{late} of 12 messages are dated late, and {matching} of 12 emptied docks match")
