#!/usr/bin/env python3
"""A held-up ChirpStack uplink still undoes a later "out of service", after a restart of the bridge or if it was held for long.

Promise: P125, P25. docs/sensors/mqtt.md: "If it has restarted since that one, the sensor turns `unchecked` instead. An
uplink whose frame count shows that it was overtaken replaces nothing."

Steps: All clocks are true. Two gauges say "out of service" in frame 11. Their frame 10, of 2.5 m and from two minutes before,
then arrives from a radio gateway that had buffered it, with the same devAddr. For `restarted` the bridge is restarted in
between. For `held` it is not, and frame 10 comes 25 s after frame 11. With --control there is no restart, and no such wait.

Got: both broken gauges are predicted matches for 1.5 m or more.

Cause: UplinkTimes.isSurelyOvertaken is false if the bridge has no record of the device, or once 2 s for each frame of the
count have passed. The uplink then gets its nsTime as as_of, and Restatements takes it for a reopening.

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
    register,
    search,
    start_bridge,
    start_broker,
    stop,
    verdict,
)

QUERY = "kind=river-gauge&gte=1.5"


def uplink(id, frame, payload, sent):
    return f"application/1/device/{id}/event/up", {
        "time": iso(sent),
        "deviceInfo": {"devEui": id},
        "devAddr": f"{len(id):08x}",
        "fCnt": frame,
        "fPort": 1,
        "object": payload,
        "rxInfo": [{"gwTime": iso(sent), "nsTime": iso(time.time())}],
    }


def bridge():
    start_bridge(rig, "--format", "chirpstack", "--value-path", "/level")
    await_ready(rig, "bridge")


with OneServer() as rig:
    register(rig, ["restarted", "held"], "river-gauge")
    start_broker(rig)
    bridge()
    for id in ("restarted", "held"):
        broke = time.time()
        Publisher().publish([uplink(id, 11, {"level": 0, "in_service": False}, broke)])
        until(lambda: search(rig, QUERY)[id]["probability"] == 0, "the fault", 60)
        time.sleep(25 if id == "held" and not CONTROL else 2)
        if id == "restarted" and not CONTROL:
            stop(rig, "bridge")
            bridge()
        Publisher().publish([uplink(id, 10, {"level": 2.5}, broke - 120)])
    time.sleep(4)
    rows = search(rig, QUERY)
    print(*rows.values(), sep="\n")
    wrong = [id for id, row in rows.items() if row["label"] == "predicted-match"]
    verdict(wrong, f"broken gauges that match: {wrong}")
