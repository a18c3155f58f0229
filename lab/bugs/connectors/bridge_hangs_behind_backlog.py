#!/usr/bin/env python3
"""Behind a large backlog, one restart of the MQTT bridge, or one dropped connection, stops it from saving anything
for good.

Promise: P111 (docs/sensors/mqtt.md): "a restart of the bridge or the servers loses nothing", with a broker that has
"room for a backlog".

Steps: While the bridge is stopped, 100,000 dated QoS 1 messages are published. The bridge is started, and gets a
SIGTERM once it has saved the first. It is then started again, twice. With --cut, the backlog is 30,000, the bridge
is not restarted, and its connection drops once while the backlog comes in. --control has a backlog of 15,000, or
leaves out the cut.

Expected: the backlog is saved. Got: the bridge reconnects every second, logs "Received more QoS 1 and/or 2 PUBLISH
messages than allowed" by the megabyte, never prints `ready`, and saves nothing more. With Debian's Mosquitto 2.0.11
no restart helps, only dropping the session and its backlog. --cut shows it with Mosquitto 2.0.20 too (env
MOSQUITTO), where a restart does help; but the process stays up.

Cause: MqttBridge.connect waits for the SUBACK, and only then does GatewayCommand.followBroker call run(), which
saves and acknowledges. The broker sends its backlog ahead of the SUBACK. The client library hangs up at message
20,001 (Subscription.WINDOW_MESSAGES), and still counts the unacknowledged ones of earlier connections. Mosquitto
2.0.11 also resends more than one window.

Showed: 4 of 4 runs with 2.0.11, and 2 of 2 with --cut and 2.0.20. With no SIGTERM at all, 2.0.11 stalled it for over
30 s in one of three runs, and took about a minute in the others. Without --cut, 2.0.20 passes.
"""

import sys
import time

from sources import (
    BROKER_PORT,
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
    until,
    values,
    verdict,
    within,
)

CUT = "--cut" in sys.argv
SENSORS, ROUNDS = 1000, 30 if CUT else 15 if CONTROL else 100
OPTIONS = ["--format", "json", "--topic", "docks/{id}", "--time-path", "/time"]

with OneServer() as rig:
    ids = [f"d{n}" for n in range(SENSORS)]
    register(rig, ids)
    start_broker(rig)
    relay = Relay(down=400_000)

    def start():
        return start_bridge(rig, *OPTIONS, port=RELAY_PORT if CUT else BROKER_PORT)

    start()
    await_ready(rig, "bridge")
    stop(rig, "bridge")

    # A sensor's n-th message has the value n, so the sum of the values is how far the bridge has come.
    first = time.time() - ROUNDS
    Publisher().publish([(f"docks/{id}", {"value": n, "time": first + n}) for n in range(1, ROUNDS + 1) for id in ids])

    def saved():
        return sum(value or 0 for value in values(rig).values())

    start()
    if CUT and not CONTROL:
        until(lambda: "Connected" in log(rig, "bridge"), "the connection", 90)
        time.sleep(1.5)
        relay.cut()
    elif not CUT:
        until(saved, "the first readings", 90)
        time.sleep(0.3)
        stop(rig, "bridge")
        start()

    def finishes():
        """False once 30 s pass with a connection made, and nothing more saved."""
        until(lambda: "Connected" in log(rig, "bridge") or "ready" in log(rig, "bridge"), "the connection", 90)
        while (before := saved()) < SENSORS * ROUNDS:
            if not within(30, lambda: time.sleep(1) or saved() > before):
                lines = log(rig, "bridge").splitlines()
                print(f"Stuck at {before} messages. The log has {len(lines)} lines, such as:", lines[-2][:200])
                return False
        return True

    done = finishes()
    if not done and not CUT:
        stop(rig, "bridge")
        start()
        print("Another restart", "helps" if finishes() else "does not help")
    verdict(not done, f"{saved()} of {SENSORS * ROUNDS} messages are saved")
