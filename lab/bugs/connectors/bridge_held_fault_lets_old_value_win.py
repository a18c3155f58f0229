#!/usr/bin/env python3
"""A radio gateway's backlog undoes a later "out of service", if it holds a value, a fault and a value.

Promise: P125, P25. docs/reference/pushes.md: "A push never replaces a later reading". docs/sensors/mqtt.md: "An uplink
whose frame count shows that it was overtaken replaces nothing."

Steps: All clocks are true. A failing gauge sends 2.5 m (frame 5008), "out of service" (5009) and 2.5 m (5010) to a radio
gateway whose link is down. Its last word, "out of service" (5011), comes at once by another. The bridge is restarted, and
the backlog arrives in order. A gauge that joined lately (frames 8 to 11) needs no restart, if its backlog is 25 s late.
With --control the backlog lacks the fault.

Expected: rejected or unchecked. Got: both broken gauges are predicted matches for 1.5 m or more.

Cause: the first value disputes the closure. The held fault now has its nsTime as as_of, and differs from a disputed
closure. Restatements.isOutdated lets it replace that (`|| !push.hasValue()`), which sets the last push's time back to its
own. The next held value is then later than "the last push".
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
    stop,
    verdict,
)

QUERY = "kind=river-gauge&gte=1.5"
FAULT, HIGH = {"level": 0, "in_service": False}, {"level": 2.5}


def send(id, frame, payload, sent):
    body = {
        "time": iso(sent),
        "deviceInfo": {"devEui": id},
        "devAddr": f"{len(id):08x}",
        "fCnt": frame,
        "fPort": 1,
        "object": payload,
        "rxInfo": [{"gwTime": iso(sent), "nsTime": iso(time.time())}],
    }
    Publisher().publish([(f"application/1/device/{id}/event/up", body)])
    time.sleep(0.3)


def bridge():
    start_bridge(rig, "--format", "chirpstack", "--value-path", "/level")
    await_ready(rig, "bridge")


with OneServer() as rig:
    register(rig, ["restarted", "held"], "river-gauge")
    start_broker(rig)
    bridge()
    for id, frame in (("restarted", 5011), ("held", 11)):
        broke = time.time()
        send(id, frame, FAULT, broke)
        until(lambda: search(rig, QUERY)[id]["probability"] == 0, "the fault", 60)
        time.sleep(25 if id == "held" else 2)
        if id == "restarted":
            stop(rig, "bridge")
            bridge()
        send(id, frame - 3, HIGH, broke - 180)
        if not CONTROL:
            send(id, frame - 2, FAULT, broke - 120)
        send(id, frame - 1, HIGH, broke - 60)
    time.sleep(4)
    rows = search(rig, QUERY)
    print(*rows.values(), sep="\n")
    wrong = [id for id, row in rows.items() if row["label"] == "predicted-match"]
    verdict(wrong, f"broken gauges that match: {wrong}")
