#!/usr/bin/env python3
"""A ChirpStack "out of service" is acknowledged and dropped if it closely follows a late uplink, though all is in order.

Promise: P111, P108, P25. docs/reference/pushes.md: "What is surely later replaces".

Steps: All clocks are true, and nothing restarts. A radio gateway's link returns, and it sends what it had buffered, in order:
frame 5010 of a minute ago with 2.5 m, and frame 5011 of three seconds ago with "out of service". With --control frame 5010
had reached the network server on time.

Expected: as in the control, the gauge is rejected with probability 0.
Got: it is a predicted match for 1.5 m or more. No refusal is logged.

Cause: MessageReader gives the late uplink its nsTime as as_of, but one that is under 5 s late only its own time, which is
earlier. Restatements.apply lets a line with an earlier as_of and a later taken_at through only if it has a value.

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
    log,
    register,
    search,
    start_bridge,
    start_broker,
    values,
    verdict,
)


def uplink(id, frame, payload, heard, received):
    return f"application/1/device/{id}/event/up", {
        "time": iso(heard),
        "deviceInfo": {"devEui": id},
        "devAddr": f"{len(id):08x}",
        "fCnt": frame,
        "fPort": 1,
        "object": payload,
        "rxInfo": [{"gwTime": iso(heard), "nsTime": iso(received)}],
    }


with OneServer() as rig:
    register(rig, ["weir", "marker"], "river-gauge")
    start_broker(rig)
    start_bridge(rig, "--format", "chirpstack", "--value-path", "/level")
    await_ready(rig, "bridge")
    now = time.time()
    Publisher().publish(
        [
            uplink("weir", 5010, {"level": 2.5}, now - 60, now - (60 if CONTROL else 0.05)),
            uplink("weir", 5011, {"level": 0, "in_service": False}, now - 3, now),
            uplink("marker", 1, {"level": 1}, now, now),
        ]
    )
    until(lambda: values(rig, "river-gauge")["marker"], "the uplinks", 60)
    time.sleep(3)
    print(log(rig, "bridge"))
    weir = search(rig, "kind=river-gauge&gte=1.5")["weir"]
    verdict(weir["probability"] != 0, f"the gauge whose last word is 'out of service' is {weir}")
