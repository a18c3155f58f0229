#!/usr/bin/env python3
"""An MQTT message with no time is dropped if it follows a dated one within a second, so a device's fault goes unheard.

Promise: P127 (a message with no time counts if it is published while the bridge is connected), P25.

Steps: each of 20 docks publishes 9 bikes with the true time, and 0.3 s later {"in_service": false} with none, as a last
will must be. --control waits 1.5 s between the two.

Expected: no dock matches. Got: about two thirds stay predicted matches, and the log names none.

Cause: Pings dates the second message by the last answered ping, up to a second before it was published. That is before
the first one's time, so the cluster takes it as late. The live connection saw both in order, but takeUndated passes
over the dated one, so ArrivalTimes does not keep the second after it.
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
    verdict,
    within,
)

DOCKS = [f"d{n}" for n in range(20)]

with OneServer() as rig:
    register(rig, DOCKS)
    start_broker(rig)
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}")
    await_ready(rig, "bridge")
    publisher = Publisher()
    for dock in DOCKS:
        publisher.publish([(f"docks/{dock}", {"value": 9, "time": iso(time.time())})])
        time.sleep(1.5 if CONTROL else 0.3)
        publisher.publish([(f"docks/{dock}", {"in_service": False})])

    def matching():
        return [id for id, row in search(rig).items() if row["label"] != "rejected"]

    within(20, lambda: not matching())
    verdict(matching(), f"{len(matching())} of 20 docks that said that they are out of service are not rejected")
