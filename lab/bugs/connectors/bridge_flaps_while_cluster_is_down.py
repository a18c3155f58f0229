#!/usr/bin/env python3
"""With the cluster down, one dropped connection makes the MQTT bridge lose later QoS 0 messages.

Promise: P127 (at QoS 0 the bridge holds 200,000 readings).

Steps: Stop the server, publish 15,000 messages at QoS 1, and drop the bridge's connection once. From 8 s later,
publish 100 at QoS 0. Start the server. --control has 5,000 at QoS 1.

Got: messages with QoS 0 are lost.

Cause: the client library counts the resent messages on top of those it still holds, passes its window of 20,000
("Received more QoS 1 and/or 2 PUBLISH messages") and hangs up. It probably shares this with
connectors/bridge_hangs_behind_backlog.py.
"""

from sources import (
    CONTROL,
    OneServer,
    Publisher,
    RELAY_PORT,
    Relay,
    await_ready,
    log,
    register,
    start_bridge,
    start_broker,
    stop,
    time,
    values,
    verdict,
    within,
)

sure, unsure = [f"d{n}" for n in range(15_000)], [f"q{n}" for n in range(100)]

with OneServer() as rig:
    register(rig, sure + unsure)
    start_broker(rig)
    relay = Relay()
    start_bridge(rig, "--format", "json", "--topic", "d/{id}", "--time-path", "/time", port=RELAY_PORT)
    await_ready(rig, "bridge")
    stop(rig, 1)
    publisher = Publisher()
    publisher.publish([(f"d/{id}", {"value": 7, "time": time.time()}) for id in sure[: 5000 if CONTROL else None]])
    time.sleep(2)
    relay.cut()
    time.sleep(8)
    for id in unsure:
        publisher.publish([(f"d/{id}", {"value": 7, "time": time.time()})], qos=0)
        time.sleep(0.1)
    rig.start(1, "--threads", "2")
    rig.heal()

    def lost():
        time.sleep(1)
        saved = values(rig)
        return sum(saved[id] != 7 for id in unsure)

    within(25, lambda: not lost())
    print(*(line[:200] for line in log(rig, "bridge").splitlines()[:6]), sep="\n")
    print(sum(value == 7 for value in values(rig).values()), "messages are saved in all")
    verdict(
        lost(), f"{lost()} of 100 messages with QoS 0 are lost, published from 8 s after the connection was dropped"
    )
