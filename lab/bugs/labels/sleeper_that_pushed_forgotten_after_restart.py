#!/usr/bin/env python3
"""After a restart, a sleeper in demand is no longer read if its reading came by a push.

Promise. docs/sensors/sleepers.md: a sleeper that apps ask about "is read often enough to keep its last reading younger
than max_age_s", and "After a server's restart they start afresh for every sleeper that has a reading".

Steps. The kind's max_age_s is 170. Three LwM2M sleepers each get one pushed reading, and a search lists them. The server
restarts (by SIGKILL, or by SIGTERM with CLEAN=1). They then wake every 12 s, and nobody searches for three minutes. With
--control there is no restart.

Expected. Each is read before its reading is 170 s old.

Cause. While the log is applied again, Planning.onReading presumes a sleeper listed, but Planning.onPush does not.
Planning.grow looks at a slot only once, which is before these pushes have been applied.
"""

import datetime
import os
import threading
import time

from devices_lwm2m import CONTROL, KEY, Device, OneServer, give_up, rows, start_gateway, verdict

MAX_AGE = 170
IDS = ["a", "b", "c"]


def wake(device):
    for _ in range(30):
        time.sleep(12)
        device.update(2)


listing = "id,kind,lat,lon,reach,url,value_path\n"
listing += "".join(f"{id},river-gauge,51,0,on-wake,lwm2m://{KEY}@{id},/3300/0/5700\n" for id in IDS)
with OneServer() as rig:
    rig.command("kinds", "change", "river-gauge", "--max-age-s", str(MAX_AGE))
    start_gateway(rig, listing, "--measures-on-request")
    for id in IDS:
        line = {"id": id, "value": 1.8, "taken_at": datetime.datetime.now(datetime.UTC).isoformat()}
        if refused := rig.must("POST", "/v1/readings", [line])["refused"]:
            give_up(refused)
    pushed = time.time()
    time.sleep(2)
    rows(rig, "kind=river-gauge&gte=1")
    time.sleep(2)
    if not CONTROL:
        rig.signal(1, "TERM" if os.environ.get("CLEAN") else "KILL")
        rig.processes[1].wait()
        rig.start(1, "--threads", "2")
        rig.heal()
    devices = {id: Device(id, KEY, {"/3300/0/5700": 1.8}) for id in IDS}
    for device in devices.values():
        if not (device.connect() and device.register(queued=True)):
            give_up("a device cannot register")
        threading.Thread(target=wake, args=(device,), daemon=True).start()
    if time.time() - pushed > 100:
        give_up("the restart took too long")
    time.sleep(pushed + MAX_AGE + 20 - time.time())
    unread = [id for id, device in devices.items() if not device.contacts]
    for id, row in rows(rig, "kind=river-gauge&gte=1").items():
        print(id, len(devices[id].contacts), "contacts;", row["label"], row.get("reason"), "age", row["age_s"])
    verdict(unread, f"the sleepers whose readings have expired: {unread}")
