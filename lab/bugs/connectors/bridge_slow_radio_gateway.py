#!/usr/bin/env python3
"""A ChirpStack uplink through a radio gateway with a slow clock is dropped in silence, so a flood is missed.

Promise: P111, P22. docs/sensors/mqtt.md does state that the earlier time counts, but not this effect.

Steps: A weir sends 0.3 m. It then sends 2.5 m, with a `time` 30 minutes slow and a true nsTime. --control has true
times.

Got: the weir stays rejected at 0.0004 for 1.5 m or more, with no warning.

Cause: MessageFormat.timeOf takes the earliest time, so the cluster counts the uplink as late, and goes on trusting
the older value.
"""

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
    time,
    until,
    values,
    verdict,
    within,
)


def uplink(level, clock_behind):
    now = time.time()
    return "application/1/device/weir/event/up", {
        "time": iso(now - clock_behind),
        "deviceInfo": {"devEui": "weir"},
        "fPort": 1,
        "object": {"level": level},
        "rxInfo": [{"gwTime": iso(now - clock_behind), "nsTime": iso(now)}],
    }


with OneServer() as rig:
    register(rig, ["weir"], "river-gauge")
    start_broker(rig)
    start_bridge(rig, "--format", "chirpstack", "--value-path", "/level")
    await_ready(rig, "bridge")
    publisher = Publisher()
    publisher.publish([uplink(0.3, 0)])
    until(lambda: values(rig, "river-gauge")["weir"], "the first reading")
    publisher.publish([uplink(2.5, 0 if CONTROL else 1800)])
    saved = within(10, lambda: values(rig, "river-gauge")["weir"] == 2.5)
    print(log(rig, "bridge"))
    verdict(
        not saved,
        f"after an uplink of 2.5 m, a search for 1.5 m or more has {search(rig, 'kind=river-gauge&gte=1.5')['weir']}",
    )
