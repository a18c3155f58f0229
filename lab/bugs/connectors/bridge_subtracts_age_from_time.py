#!/usr/bin/env python3
"""The MQTT bridge takes a message's `age` off its `time`, so it dates the reading too early, and drops it behind an
older one.

Promise: P111, and P22 (a reading has its true time). docs/sensors/device-replies.md: `time` is "When it was
measured", `age` is "How many seconds ago it was measured", and the bridge "reads its payloads in the same way" as
the gateway, which does not add the two.

Steps: A dock sends in the standard form, with both members. It measured 12 bikes 100 s ago, and sent that at once.
It measured 0 bikes 60 s ago, and could send that only now, with "age": 60. --control leaves out `age`.

Expected: 0 bikes, taken 60 s ago. Got: the 0 is dated 120 s ago, is counted as late, and is acknowledged. The dock
goes on matching.

Cause: MessageReader.sampleOf merges the payload's own time with the wrapper's, and MqttBridge.entryOf subtracts the
age from either.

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
    until,
    values,
    verdict,
)

with OneServer() as rig:
    register(rig, ["d1", "d2"])
    start_broker(rig)
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}")
    await_ready(rig, "bridge")
    now = time.time()

    def age(seconds):
        return {} if CONTROL else {"age": seconds}

    Publisher().publish(
        [
            ("docks/d1", {"value": 12, "time": iso(now - 100), **age(0)}),
            ("docks/d1", {"value": 0, "time": iso(now - 60), **age(60)}),
            ("docks/d2", {"value": 1, "time": iso(now)}),
        ]
    )
    until(lambda: values(rig)["d2"], "the last message", 60)
    row = search(rig, "kind=bike-dock&gte=5&reject_below=0")["d1"]
    print(row)
    verdict(values(rig)["d1"] == 12, f"the dock has {values(rig)['d1']} bikes, and is {row['label']}")
