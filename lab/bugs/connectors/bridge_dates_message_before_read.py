#!/usr/bin/env python3
"""An MQTT message with no time is lost if it closely follows a read or a move of its sensor, on a fast link.

Promise: P127 (such a message counts if it is published while the bridge is connected), P108 and P109.

Steps: For each of 12 docks, verify 12 bikes with a search. Then, 0.1 s after the answer, publish a bare 0. For each of
12 others, move it by 100 m, and 0.1 s after the 200 publish a bare 9. --control waits 2 s in place of 0.1.

Got: most of the first have no forecast until they are read again. Most of the others have no reading at all.

Cause: ArrivalTimes dates the message by the last answered ping, up to a second before it was published, and the
cluster takes that bound for the exact time. ReadingOrder then disputes it, or drops it as from before the move.
"""

import time

from sources import CONTROL, OneServer, Publisher, await_ready, register, search, start_bridge, start_broker, verdict

READ, MOVED = [f"r{n}" for n in range(12)], [f"m{n}" for n in range(12)]
PAUSE = 2 if CONTROL else 0.1

with OneServer() as rig:
    register(rig, MOVED)
    rig.start_gateway(dict.fromkeys(READ, 12))
    start_broker(rig)
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}")
    await_ready(rig, "bridge")
    publisher, after_read = Publisher(), 0
    for n, id in enumerate(READ):
        rig.must("PUT", f"/v1/sensors/{id}", {"kind": "bike-dock", "gateway": "g", "lat": 52, "lon": n / 10})
        near = f"kind=bike-dock&gte=5&confidence=1&wait_ms=4000&lat=52&lon={n / 10}&radius=50m"
        assert search(rig, near)[id]["label"] == "verified-match"
        time.sleep(PAUSE)
        rig.values[id] = 0
        publisher.publish([(f"docks/{id}", 0)])
        time.sleep(1.2)  # A later read would mend it, at the cost of a contact.
        after_read += rig.must("GET", f"/v1/sensors/{id}/estimate")["expected"] is None
    for n, id in enumerate(MOVED):
        rig.must("PUT", f"/v1/sensors/{id}", {"kind": "bike-dock", "gateway": "b", "lat": 51.001, "lon": n / 1000})
        time.sleep(PAUSE)
        publisher.publish([(f"docks/{id}", 9)])
    time.sleep(17)
    shown = {id: (rig.must("GET", f"/v1/sensors/{id}").get("reading") or {}).get("value") for id in MOVED}
    after_move = sum(shown[id] != 9 for id in MOVED)
    verdict(
        after_read or after_move, f"lost: {after_read} of 12 messages after a read, {after_move} of 12 after a move"
    )
