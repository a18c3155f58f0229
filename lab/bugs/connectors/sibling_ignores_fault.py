#!/usr/bin/env python3
"""When a shared device says that it is out of service, its other sensors go on matching.

Promise: P113 (docs/sensors/shared-devices.md): one reply teaches all of a device's sensors. P25: a sensor that is
out of service matches nothing.

Steps: A post with a dock and an air monitor answers with a status, its two values and their time, all declared. It
breaks, and answers only {"status": "fault"}. A search for bikes reads it before and after. With --stored it gives
stored samples, as the weir of docs/sensors/device-replies.md does, and the last one stays beside the fault. With
--control the faulty reply has a new time.

Expected: neither sensor matches. Got: the dock does not, but the air monitor is a predicted match at 0.999, until it
is read itself.

Cause: DeviceRadio.share pushes a fault with no time as ten years old, which PushWriter.refuseTime refuses. With the
sample's time, Pushes.apply refuses it as a second statement for one time. For the sensor that was asked for,
Readings takes both.

Showed: 2 of 2 runs, and 2 of 2 with stored samples.
"""

import sys
import time

from sources import CONTROL, DEVICE_URL, OneServer, iso, log, read_device, search, until, verdict

STORED = "--stored" in sys.argv
LIST = f"""id,kind,lat,lon,device,reads_per_hour,url,value_path,time_path,in_service_path,in_service_value
quay-bikes,bike-dock,51.5,-0.12,quay,20,{DEVICE_URL},/bikes,/at,/status,ok
quay-air,air-monitor,51.5,-0.12,quay,10,{DEVICE_URL},/pm25,/at,/status,ok
"""

with OneServer() as rig:
    broken, sample = False, {"bikes": 12, "pm25": 3}

    def reply():
        if CONTROL or not STORED or "at" not in sample:
            sample["at"] = iso(time.time() - STORED)
        bare = broken and not STORED and not CONTROL
        return {"status": "fault" if broken else "ok", **({} if bare else sample)}

    read_device(rig, reply, LIST, *[] if STORED else ["--measures-on-request"])

    def bikes():
        return search(rig, "kind=bike-dock&gte=5&confidence=1")["quay-bikes"]

    until(lambda: bikes() and rig.must("GET", "/v1/sensors/quay-air").get("reading"), "the first read", 60)

    broken = True

    def contacts():
        return rig.must("GET", "/v1/sensors/quay-bikes/contacts")["contacts"]

    until(lambda: bikes() and contacts()[-1]["result"] == "out-of-service", "the second read", 160)
    time.sleep(8)
    air = search(rig, "kind=air-monitor&lt=35&wait_ms=0")["quay-air"]
    print(air)
    print(log(rig, "g").splitlines()[-1])
    verdict(
        "match" in air["label"],
        f"8 s after its device said \"fault\", quay-air is {air['label']} at {air['probability']}",
    )
