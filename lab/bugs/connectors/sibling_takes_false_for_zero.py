#!/usr/bin/env python3
"""In a shared device's reply, `false` in place of an air value becomes a reading of 0, so polluted air matches a
search for clean air.

Promise: P22 (a `reading` is one that the sensor gave) and P113. docs/sensors/device-replies.md: "A boolean is a
reading only for a kind with two states."

Steps: The post of docs/sensors/shared-devices.md answers {"bikes": 12, "pm25": 180}, and later {"bikes": 13, "pm25":
false}, as firmware does when a measurement fails. A search for bikes reads it each time. With --control the second
reply is fetched by a search for air instead.

Expected: `false` is no reading, whichever sensor was asked for. Got: quay-air has the reading 0, and is a predicted
match under 35.

Cause: DeviceRadio.share pushes reply.value() and drops reply.isBoolean(), which only Readings.ifUsable looks at.

Showed: 2 of 2 runs.
"""


from sources import CONTROL, DEVICE_URL, OneServer, read_device, search, until, verdict, within

LIST = f"""id,kind,lat,lon,device,reads_per_hour,url,value_path
quay-bikes,bike-dock,51.5,-0.12,quay,15,{DEVICE_URL},/bikes
quay-air,air-monitor,51.5,-0.12,quay,15,{DEVICE_URL},/pm25
"""

with OneServer() as rig:
    state, given = {"bikes": 12, "pm25": 180}, []
    read_device(rig, lambda: given.append(state) or state, LIST, "--measures-on-request")

    def reading():
        return rig.must("GET", "/v1/sensors/quay-air").get("reading")

    until(lambda: search(rig, "kind=bike-dock&gte=5&confidence=1") and reading(), "the first read", 60)

    state = {"bikes": 13, "pm25": False}
    asking = "kind=air-monitor&lt=35" if CONTROL else "kind=bike-dock&gte=5"
    until(lambda: search(rig, asking + "&confidence=1") and given[-1] is state, "the second read", 60)
    wrong = within(20, lambda: reading()["value"] != 180)
    print(search(rig, "kind=air-monitor&lt=35&wait_ms=0")["quay-air"])
    verdict(wrong, f"quay-air has the reading {reading()['value']}")
