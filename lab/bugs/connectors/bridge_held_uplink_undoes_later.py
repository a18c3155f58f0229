#!/usr/bin/env python3
"""A ChirpStack uplink that was held up on its way undoes the device's later one, though its frame count is lower.

Promise: P125 (docs/reference/pushes.md): a push never replaces a later reading. P25: a sensor that is out of service
matches nothing.

Steps: All clocks are true. Three gauges send an uplink. Then one that each sent two minutes before arrives, from a
radio gateway that had buffered it. `broken` said "out of service" in frame 11, after 2.5 m in frame 10. `flooded` said
2.5 m in frame 11, after 0.3 m in frame 10. `rejoined` said 2.5 m in frame 1, after 0.3 m in frame 500. With --control
the same uplinks arrive in their order.

Got: for 1.5 m or more, `broken` is a predicted match, `flooded` is unchecked, and `rejoined` is rejected with a reading
of 0.3 m that is dated two minutes too late.

Cause: MessageReader gives a late uplink its nsTime as as_of, even if UplinkTimes has seen a higher frame. Restatements
takes that for a correction. UplinkTimes.dateMillis puts any higher frame after the last, also across a new join.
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
    values,
    verdict,
)

# Each gauge's earlier and later uplink, as an address, a frame and a payload, and the label that the later gives.
GAUGES = {
    "broken": (("a1", 10, {"level": 2.5}), ("a1", 11, {"level": 0, "in_service": False}), "rejected"),
    "flooded": (("b1", 10, {"level": 0.3}), ("b1", 11, {"level": 2.5}), "predicted-match"),
    "rejoined": (("c1", 500, {"level": 0.3}), ("c2", 1, {"level": 2.5}), "predicted-match"),
}


def uplink(id, address, frame, payload, held):
    now = time.time()
    return f"application/1/device/{id}/event/up", {
        "time": iso(now - held),
        "deviceInfo": {"devEui": id},
        "devAddr": "000000" + address,
        "fCnt": frame,
        "fPort": 1,
        "object": payload,
        "rxInfo": [{"gwTime": iso(now - held), "nsTime": iso(now)}],
    }


with OneServer() as rig:
    register(rig, [*GAUGES, "marker"], "river-gauge")
    start_broker(rig)
    start_bridge(rig, "--format", "chirpstack", "--value-path", "/level")
    await_ready(rig, "bridge")
    publisher = Publisher()
    for step, which in enumerate([0, 1] if CONTROL else [1, 0], 1):
        publisher.publish([uplink(id, *both[which], 0 if which else 120) for id, both in GAUGES.items()])
        publisher.publish([uplink("marker", "d1", step, {"level": step}, 0)])
        until(lambda: values(rig, "river-gauge")["marker"] == step, "the uplinks", 60)
        time.sleep(1)
    rows = search(rig, "kind=river-gauge&gte=1.5")
    for id in GAUGES:
        print(rows[id], rig.must("GET", "/v1/sensors/" + id).get("reading"))
    wrong = {id: rows[id]["label"] for id, (_, _, label) in GAUGES.items() if rows[id]["label"] != label}
    verdict(wrong, f"labels that the gauges' latest uplinks do not give: {wrong}")
