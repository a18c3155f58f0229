#!/usr/bin/env python3
"""The MQTT bridge does not exit when the broker refuses its client certificate at the start.

Promise: P128 (docs/sensors/mqtt.md): "If the broker refuses the login, the subscription or a certificate at the
start, the bridge exits with a message."

Steps: Mosquitto requires a client certificate. The bridge is started with one from another authority. --control
gives it a good one, with which it must get ready. This needs openssl.

Expected: it exits. Got: one warning, with TLSV1_ALERT_UNKNOWN_CA, and it then tries for ever.

Cause: Disconnection.of takes every SSLException to pass, unless it is the bridge that distrusts the broker.

Showed: 2 of 2 runs, with Mosquitto 2.0.11 and 2.0.20.
"""

import subprocess

from sources import BROKER_PORT, CONTROL, OneServer, log, spawn, start_broker, until, verdict, within

with OneServer() as rig:
    for name in ("broker", "stranger"):
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-keyout",
                name + ".key",
                "-out",
                name + ".pem",
                "-subj",
                "/CN=" + name,
                "-addext",
                "subjectAltName=IP:127.0.0.1",
            ],
            cwd=rig.folder,
            check=True,
            capture_output=True,
        )
    start_broker(rig, "certfile broker.pem", "keyfile broker.key", "cafile broker.pem", "require_certificate true")
    own = "broker" if CONTROL else "stranger"
    spawn(
        rig,
        "bridge",
        "gateway",
        "b",
        "--mqtt",
        f"mqtts://127.0.0.1:{BROKER_PORT}",
        "--format",
        "json",
        "--source-trust",
        "broker.pem",
        "--mqtt-cert",
        own + ".pem",
        "--mqtt-key",
        own + ".key",
    )
    until(lambda: log(rig, "bridge"), "the first try", 90)
    settled = within(30, lambda: "ready" in log(rig, "bridge") if CONTROL else rig.processes["bridge"].poll())
    print(log(rig, "bridge")[-400:])
    verdict(not settled, "the bridge is ready, or has exited" if settled else "the bridge is still trying after 30 s")
