#!/usr/bin/env python3
"""A stored fault from ten minutes ago undoes a later push of the device's other sensor, which gets probability 0.

Promise: P125 and P108: a push never replaces a later reading. docs/sensors/device-replies.md counts a fault "from the
reply's time", though docs/sensors/shared-devices.md now says "from the time of the answer" for the other sensors.

Steps: A post has a dock and an air monitor. Its URL gives a stored state, with a time of ten minutes ago, in which it
was out of service. Both sensors push a good value, dated a minute ago. Search for bikes with confidence=1, and then for
clean air. With --control the stored state is as old, but in service.

Got: the dock, which was asked, keeps its later push. The air monitor is rejected with probability 0.

Cause: DeviceRadio.share dates a fault by the request, whatever the reply's `time` or `age`, so it wins in ReadingOrder.
"""

import time

from rig import until
from sources import CONTROL, DEVICE_URL, OneServer, iso, read_device, search, verdict

STORED_AT, contacts = time.time() - 600, []


def reply():
    contacts.append(time.time())
    return {"bikes": 2, "pm25": 30, "in_service": CONTROL, "time": iso(STORED_AT)}


with OneServer() as rig:
    read_device(
        rig,
        reply,
        "id,kind,lat,lon,device,reads_per_hour,url,value_path,time_path\n"
        f"dock,bike-dock,51.5,-0.12,post,15,{DEVICE_URL},/bikes,/time\n"
        f"air,air-monitor,51.5,-0.12,post,15,{DEVICE_URL},/pm25,/time\n",
    )
    at = iso(time.time() - 60)
    pushes = [{"id": "dock", "value": 12, "taken_at": at}, {"id": "air", "value": 4, "taken_at": at}]
    assert not rig.must("POST", "/v1/readings", pushes)["refused"]
    assert search(rig, "kind=air-monitor&lt=12&wait_ms=0")["air"]["label"] == "predicted-match"
    until(lambda: search(rig, "kind=bike-dock&gte=5&confidence=1") and contacts, "the read", 60)
    time.sleep(3)
    print(search(rig, "kind=bike-dock&gte=5&wait_ms=0")["dock"])
    print(rig.must("GET", "/v1/sensors/air/estimate?lt=12"))
    air = search(rig, "kind=air-monitor&lt=12&wait_ms=0")["air"]
    verdict(air["label"] == "rejected", f"the monitor whose latest word is 4 is {air}")
