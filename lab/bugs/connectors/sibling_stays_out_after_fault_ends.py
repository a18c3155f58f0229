#!/usr/bin/env python3
"""When a shared device's short fault ends, its other sensor keeps probability 0, though a later reply shows it
working.

Promise: P113 (one reply teaches all of a device's sensors), P25.

Steps: A post's URL gives its state of 5 minutes ago, with that time. It is read while that says out of service.
The next read brings a newer sample that is in service. With --control the first is in service too.

Got: the air monitor is rejected with probability 0.

Cause: DeviceRadio.share dates the fault by the request, and the value by its own time, so the later word is dropped.
"""

import time

from rig import until
from sources import CONTROL, DEVICE_URL, OneServer, iso, read_device, search, verdict

contacts = []


def reply():
    contacts.append(time.time())
    return {"bikes": 12, "pm25": 4, "in_service": CONTROL or len(contacts) > 1, "time": iso(time.time() - 300)}


with OneServer() as rig:
    read_device(
        rig,
        reply,
        "id,kind,lat,lon,device,reads_per_hour,url,value_path,time_path\n"
        f"dock,bike-dock,51.5,-0.12,post,30,{DEVICE_URL},/bikes,/time\n"
        f"air,air-monitor,51.5,-0.12,post,0,{DEVICE_URL},/pm25,/time\n",
    )
    until(lambda: search(rig, "kind=bike-dock&gte=5&confidence=1&max_age_s=10") and len(contacts) > 1, "two reads", 100)
    time.sleep(3)
    print(f"Read {contacts[1] - contacts[0]:.0f} s apart:", search(rig, "kind=bike-dock&gte=5&wait_ms=0")["dock"])
    air = search(rig, "kind=air-monitor&lt=12&wait_ms=0")["air"]
    verdict(air["label"] == "rejected", f"the monitor whose latest word is 4 is {air}")
