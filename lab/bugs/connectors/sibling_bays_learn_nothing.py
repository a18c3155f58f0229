#!/usr/bin/env python3
"""The bays of one device learn nothing from each other's reads if it answers with true and false.

Promise: P113 (one reply teaches all of a device's sensors). shared-devices.md now excuses this.

Steps: one camera watches bays a and b, and answers {"a": true, "b": true}. Only a has a share of reads. Search.
--control answers with 1 in place of true.

Expected: both have the reading 1. Got: b never has one.

Cause: DeviceRadio.share leaves out every boolean, also for a kind with two states.
"""

from rig import until
from sources import CONTROL, DEVICE_URL, OneServer, read_device, search, values, verdict, within

LIST = f"""id,kind,lat,lon,device,reads_per_hour,url,value_path
a,parking-bay,51.5,-0.12,camera,30,{DEVICE_URL},/a
b,parking-bay,51.5,-0.12,camera,0,{DEVICE_URL},/b
"""

with OneServer() as rig:
    read_device(rig, lambda: dict.fromkeys("ab", 1 if CONTROL else True), LIST, "--measures-on-request")
    until(lambda: search(rig, "kind=parking-bay&gte=1&confidence=1")["a"].get("reading"), "the read", 60)
    verdict(not within(20, lambda: values(rig, "parking-bay")["b"]), f"the readings are {values(rig, 'parking-bay')}")
