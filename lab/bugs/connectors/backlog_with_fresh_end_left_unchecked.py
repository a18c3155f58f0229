#!/usr/bin/env python3
"""A radio gateway's backlog, delivered in order, leaves its sensor unchecked if the last uplink is under 5 s old.

Promise: P108, P111. docs/reference/pushes.md: "What is surely later replaces", and labels follow at once.

Steps: All clocks are true. A radio gateway's link returns, and it forwards a dock's uplinks of 20 and 10 minutes ago,
and one of 3 s ago. With --control the last is 30 s old.

Expected: a predicted match with 12 bikes. Got: unchecked, until the next uplink.

Cause: a late uplink has its nsTime as as_of, and a timely one its own time, which here is earlier. So
Restatements.takeInDoubt takes the newest value for one that was overtaken.

It uses connectors/sources.py.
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
)

with OneServer() as rig:
    register(rig, ["dock"])
    start_broker(rig)
    start_bridge(rig, "--format", "chirpstack", "--value-path", "/v")
    await_ready(rig, "bridge")
    now = time.time()
    uplinks = [
        {
            "time": iso(now - age),
            "deviceInfo": {"devEui": "dock"},
            "devAddr": "01",
            "fCnt": 5000 + n,
            "fPort": 1,
            "object": {"v": 10 + n},
            "rxInfo": [{"gwTime": iso(now - age), "nsTime": iso(now + n * 0.005)}],
        }
        for n, age in enumerate([1200, 600, 30 if CONTROL else 3])
    ]
    Publisher().publish([("application/1/device/dock/event/up", uplink) for uplink in uplinks])
    time.sleep(5)
    row = search(rig)["dock"]
    verdict(row["label"] != "predicted-match", f"the dock is {row}")
