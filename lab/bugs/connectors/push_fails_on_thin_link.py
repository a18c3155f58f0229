#!/usr/bin/env python3
"""On a thin link, `harbinger push FILE` cannot send a file of 7,000 readings.

Promise: docs/sensors/pushed-readings.md; compare P75, which gives other writes more time for their size.

Steps: Push 500 kB over 64 kbit/s to a healthy server. --control leaves the link fast.

Got: exit code 1, "no server answered in time".

Cause: PushCommand always sends 512 KiB at a time, and Pusher allows 35 s whatever the size. It is akin to
connectors/bridge_stuck_on_thin_uplink.py.
"""

from sources import BASE, CONTROL, OneServer, RELAY_PORT, Relay, iso, json, register, time, verdict

ids = [f"d{n}" for n in range(7000)]

with OneServer() as rig:
    register(rig, ids)
    with open(rig.folder + "/readings.jsonl", "w") as file:
        file.writelines(json.dumps({"id": id, "value": 7, "taken_at": iso(time.time())}) + "\n" for id in ids)
    Relay({RELAY_PORT: BASE + 1}, up=None if CONTROL else 8000)  # 64 kbit/s
    code, said = rig.command("push", "readings.jsonl", server=RELAY_PORT - BASE)
    verdict(code != 0, f"harbinger push exits with {code}: {said}")
