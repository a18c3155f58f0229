#!/usr/bin/env python3
"""A push undoes a later "out of service" that the sensor gave in answer to a read, so a broken dock matches.

Promise: P125 (docs/reference/pushes.md): "A push never replaces a later reading, whether that was pushed or read",
and P25. The sensor has no `reports`, so this is not the known "A first push undoes a report", and the advice given
there does not help.

Steps: A dock pushes and can be read, and takes 2.5 s to answer. A search asks for it. Half a second later it takes
its periodic reading of 12 bikes. Then it fails, and answers the read with {"out_of_service": true}. The push arrives
once that is saved. With --control the push was taken 3 s before the read was asked for.

Expected: out of service, or unchecked if the order is unknown. Got: a predicted match at over 0.99.

Cause: Readings.answerIn dates the answer by its charge, and Observations.storeOutOfService keeps only that point.
Observations.yieldsToOutOfService then takes the push for the later one.

Showed: 3 of 3 runs.
"""

import time

from sources import CONTROL, DEVICE_URL, OneServer, iso, read_device, search, until, verdict

with OneServer() as rig:
    slow, pushes = False, []

    def reply():
        if slow and not pushes:
            pushes.append({"id": "d1", "value": 12, "taken_at": iso(time.time() + (-3 if CONTROL else 0.5))})
            time.sleep(2.5)
        return {"out_of_service": True} if slow else 11

    read_device(rig, reply, f"id,kind,lat,lon,url\nd1,bike-dock,51.5,-0.12,{DEVICE_URL}\n", "--measures-on-request")

    def strict():
        return search(rig, "kind=bike-dock&gte=5&confidence=1&wait_ms=4000")["d1"]

    def contacts():
        return [(c["at"], c["result"], c["value"]) for c in rig.must("GET", "/v1/sensors/d1/contacts")["contacts"]]

    until(lambda: strict()["label"] == "verified-match", "the first read", 60)
    time.sleep(6)
    slow = True
    until(lambda: strict() and pushes, "the second read", 60)
    until(lambda: contacts()[-1][1] == "out-of-service", "the answer to be saved", 20)
    print("Contacts:", contacts())
    print("The push:", pushes[0], rig.must("POST", "/v1/readings", pushes))
    row = search(rig, "kind=bike-dock&gte=5&reject_below=0&wait_ms=0")["d1"]
    print(row)
    verdict("match" in row["label"], f"the dock is {row['label']} at {row['probability']}")
