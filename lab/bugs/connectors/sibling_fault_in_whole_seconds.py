#!/usr/bin/env python3
"""A shared device's fault, with a time in whole seconds, loses to a sibling's value from within that second.

Promise: P108, P25. docs/sensors/shared-devices.md: "A fault holds for the other sensors from the reply's time."

Steps: A post has a dock and an air monitor. Its URL gives a stored fault of a minute ago, in whole seconds. The monitor has
pushed a good value from half a second into that second. Read the dock. With --control the push is from the second before.

Expected: the monitor is no match, since the fault may be the later. Got: it is a predicted match.

Cause: DeviceRadio.share dates a sibling's fault 1 ms late, so the cluster takes its time for an exact one.

It uses connectors/sources.py.
"""

import time

from rig import until
from sources import CONTROL, DEVICE_URL, OneServer, iso, read_device, search, verdict

STORED_AT, contacts = int(time.time()) - 60, []


def reply():
    contacts.append(time.time())
    return {"bikes": 2, "pm25": 30, "in_service": False, "time": iso(STORED_AT)}


with OneServer() as rig:
    read_device(
        rig,
        reply,
        "id,kind,lat,lon,device,reads_per_hour,url,value_path,time_path\n"
        f"dock,bike-dock,51.5,-0.12,post,15,{DEVICE_URL},/bikes,/time\n"
        f"air,air-monitor,51.5,-0.12,post,15,{DEVICE_URL},/pm25,/time\n",
    )
    at = iso(STORED_AT + (-0.5 if CONTROL else 0.5))
    pushes = [{"id": "dock", "value": 12, "taken_at": at}, {"id": "air", "value": 4, "taken_at": at}]
    assert not rig.must("POST", "/v1/readings", pushes)["refused"]
    assert search(rig, "kind=air-monitor&lt=12&wait_ms=0")["air"]["label"] == "predicted-match"
    until(lambda: search(rig, "kind=bike-dock&gte=5&confidence=1") and contacts, "the read", 60)
    time.sleep(3)
    print(search(rig, "kind=bike-dock&gte=5&wait_ms=0")["dock"])
    air = search(rig, "kind=air-monitor&lt=12&wait_ms=0")["air"]
    verdict(air["label"] == "predicted-match", f"the monitor that may be broken is {air}")
