#!/usr/bin/env python3
"""An MQTT message with no time that waited at a site's broker is dated as new.

Promise: P23 (`age_s` is never younger than the evidence).

Steps: A site's Mosquitto forwards to the central one. Stall that link, publish a bare 9 at the site, and free the link
20 s later. --control leaves out the stall.

Expected: an age of about 20 s, or none. Got: about 1 s. The bridge has its default options.

Cause: MQTT carries no mark of such a delay, and the bridge's pings cover only its own link.
"""

import getpass
import subprocess
import time

from rig import BASE, until
from sources import (
    CONTROL,
    RELAY_PORT,
    OneServer,
    Relay,
    await_ready,
    log,
    register,
    search,
    start_bridge,
    start_broker,
    verdict,
    within,
)

SITE_PORT = BASE + 19

with OneServer() as rig:
    register(rig, ["d"])
    start_broker(rig)
    link = Relay()
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}", direct=False)
    await_ready(rig, "bridge")
    with open(rig.folder + "/site.conf", "w") as file:
        file.write(
            f"user {getpass.getuser()}\nlistener {SITE_PORT} 127.0.0.1\nallow_anonymous true\n"
            f"connection centre\naddress 127.0.0.1:{RELAY_PORT}\nremote_clientid site\ntopic # out 1\n"
        )
    program = rig.processes["broker"].args[0]
    rig.processes["site"] = subprocess.Popen([program, "-c", "site.conf"], cwd=rig.folder, stderr=subprocess.DEVNULL)
    until(lambda: " as site " in log(rig, "broker"), "the site's broker", 60)
    time.sleep(1)
    if not CONTROL:
        link.flowing.clear()
    subprocess.run(f"mosquitto_pub -h 127.0.0.1 -p {SITE_PORT} -q 1 -t docks/d -m 9".split(), check=True)
    time.sleep(20)
    link.flowing.set()
    age = within(10, lambda: [row for row in search(rig).values() if "age_s" in row])
    age = age and age[0]["age_s"]
    verdict(age is not None and age < 15, f"age_s is {age}, for a value that was published over 20 s ago")
