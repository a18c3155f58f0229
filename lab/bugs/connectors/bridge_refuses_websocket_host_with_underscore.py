#!/usr/bin/env python3
"""The MQTT bridge never connects over WebSockets to a host with an underscore, and says that the broker hung up.

Promise: docs/sensors/mqtt.md, "Log in to the broker". The same host works with mqtt://, and containers often have one.

Steps: Name the loopback address mqtt_broker in a hosts file for the bridge's JVM, and give ws://mqtt_broker.
--control calls it mqtt-broker.

Cause: Broker.transport leaves the Host header to Netty, which asks java.net.URI, and that gives no such host.
"""

import os
import subprocess

from rig import BASE, HARBINGER
from sources import CONTROL, RELAY_PORT, OneServer, log, register, start_broker, verdict, within

HOST = "mqtt-broker" if CONTROL else "mqtt_broker"

with OneServer() as rig:
    register(rig, ["d"])
    start_broker(rig, f"listener {RELAY_PORT} 127.0.0.1", "protocol websockets", "socket_domain ipv4")
    with open(rig.folder + "/hosts", "w") as file:
        file.write(f"127.0.0.1 localhost {HOST}\n")
    environment = {
        "JAVA_OPTS": "-Xmx400m -Djdk.net.hosts.file=hosts",
        "HARBINGER_TOKEN": rig.token,
        "HARBINGER_URL": f"http://127.0.0.1:{BASE + 1}",
    }
    words = [HARBINGER, "gateway", "b", "--format", "json", "--mqtt", f"ws://{HOST}:{RELAY_PORT}/mqtt"]
    with open(rig.folder + "/bridge.log", "w") as out:
        rig.processes["bridge"] = subprocess.Popen(
            words, cwd=rig.folder, stdout=out, stderr=out, env=os.environ | environment
        )
    ready = within(25, lambda: any(line.startswith("ready") for line in log(rig, "bridge").splitlines()))
    verdict(not ready, log(rig, "bridge").splitlines()[-1])
