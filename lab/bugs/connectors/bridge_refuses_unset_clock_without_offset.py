#!/usr/bin/env python3
"""A LoRaWAN uplink is lost if its device's unset clock is written with no offset, though it has the network's true
time.

Promise: P111, and docs/sensors/mqtt.md: "In a LoRaWAN uplink, an uptime or a time before 2000 gives way to the
network's time."

Steps: ChirpStack uplinks have a true time, and in their payload the time "1970-01-01 00:00:05", or an empty one.
--control sends "1970-01-01T00:00:05Z".

Expected: both are saved. Got: both are refused and acknowledged.

Cause: JsonValues.isFromUnsetClock knows only a time that parses with an offset, and MessageReader.sampleOf refuses
any other.
"""

import time

from sources import (
    CONTROL,
    OneServer,
    Publisher,
    await_ready,
    iso,
    register,
    start_bridge,
    start_broker,
    values,
    verdict,
    within,
)

TIMES = {"a": "1970-01-01 00:00:05", "b": ""}

with OneServer() as rig:
    register(rig, TIMES)
    start_broker(rig)
    start_bridge(rig, "--format", "chirpstack", "--value-path", "/bikes")
    await_ready(rig, "bridge")
    for id, stated in TIMES.items():
        payload = {"bikes": 7, "time": "1970-01-01T00:00:05Z" if CONTROL else stated}
        uplink = {"time": iso(time.time()), "deviceInfo": {"devEui": id}, "fPort": 1, "object": payload}
        Publisher().publish([(f"application/1/device/{id}/event/up", uplink)])
    verdict(not within(15, lambda: all(values(rig).values())), f"the readings are {values(rig)}")
