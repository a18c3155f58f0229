#!/usr/bin/env python3
"""A device that reconnects at once stays out of service, if its last will has no time and its readings have whole
seconds.

Promise: P111, P108, and docs/reference/pushes.md: "A time in whole seconds stands for any moment of that second", and
if either of two may be the later, "the sensor is `unchecked`".

Steps: Each of 20 docks has the will {"out_of_service": true}. Its connection drops, and 0.2 s later it publishes 12
bikes at QoS 1, with the true time in whole seconds. With --control it does so 1.2 s later.

Got: 15 of the 20 working docks are rejected with probability 0. The share depends on when the bridge pings.

Cause: Pushes.apply drops a push whose `taken_at` is not after the last one's, before it widens whole seconds. The will
has a date within that second.
"""

import socket
import time

from sources import (
    BROKER_PORT,
    CONTROL,
    OneServer,
    Publisher,
    await_ready,
    register,
    search,
    start_bridge,
    start_broker,
    text,
    verdict,
)

IDS = [f"d{n}" for n in range(20)]


def connect_and_drop(id):
    body = text("MQTT") + b"\x04\x0e\x00\x3c" + text(id) + text(f"docks/{id}") + text('{"out_of_service": true}')
    with socket.create_connection(("127.0.0.1", BROKER_PORT)) as link:
        link.sendall(bytes([0x10, len(body)]) + body)
        assert link.recv(4) == b"\x20\x02\x00\x00"


with OneServer() as rig:
    register(rig, IDS)
    start_broker(rig)
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}")
    await_ready(rig, "bridge")
    for id in IDS:
        connect_and_drop(id)
        time.sleep(1.2 if CONTROL else 0.2)
        Publisher().publish([(f"docks/{id}", {"value": 12, "time": int(time.time())})])
        time.sleep(0.05)
    time.sleep(5)
    rejected = [id for id, row in search(rig).items() if row["probability"] == 0]
    verdict(rejected, f"{len(rejected)} of {len(IDS)} working docks have probability 0")
