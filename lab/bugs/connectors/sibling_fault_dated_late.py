#!/usr/bin/env python3
"""A stored fault undoes a push that the device's other sensor made 1.5 s after it, though both times are exact.

Promise: P108, P25. docs/sensors/shared-devices.md: "A fault holds for the other sensors from the reply's time."

Steps: A post has a dock and an air monitor. Its URL gives a stored state of a minute ago, to the millisecond, in which it was
out of service. Both sensors have pushed a good value that is dated 1.5 s after that. Search for bikes with confidence=1, and
then for clean air. With --control the pushes are 2.5 s after the fault.

Got: the dock, which was asked, is unchecked. The air monitor is rejected with probability 0.

Cause: since 4f8d4e60 DeviceRadio.share dates a sibling's fault 2 s late, also when the reply has a time and no rounded age.

It uses connectors/sources.py.
"""

import time

from rig import until
from sources import CONTROL, DEVICE_URL, OneServer, iso, read_device, search, verdict

STORED_AT, contacts = int(time.time()) - 60.25, []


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
    at = iso(STORED_AT + (2.5 if CONTROL else 1.5))
    pushes = [{"id": "dock", "value": 12, "taken_at": at}, {"id": "air", "value": 4, "taken_at": at}]
    assert not rig.must("POST", "/v1/readings", pushes)["refused"]
    assert search(rig, "kind=air-monitor&lt=12&wait_ms=0")["air"]["label"] == "predicted-match"
    until(lambda: search(rig, "kind=bike-dock&gte=5&confidence=1") and contacts, "the read", 60)
    time.sleep(3)
    print(search(rig, "kind=bike-dock&gte=5&wait_ms=0")["dock"])
    air = search(rig, "kind=air-monitor&lt=12&wait_ms=0")["air"]
    verdict(air["label"] == "rejected", f"the monitor whose latest word is 4 is {air}")
