#!/usr/bin/env python3
"""A CoAP device that reports four times as often as its arm allows is never cancelled or named, and gets over 30
contacts in an hour.

Promise: P37 (docs/reference/contact-budget.md: "If a sensor breaks the terms of its arm, the arm is cancelled,
`harbinger status` names the sensor, and it is not armed again").

Steps: a dock is armed with c.pmin=1300. It heeds the threshold, but has a least period of its own, 300 s. The first
three tries of each report are lost.

Expected: it is cancelled and named after a few reports. Got: every report is acknowledged, for as long as the script
runs.

Cause: HeldArms.spend judges by the arm's gap (303 s) and burst (3, and 2 of slack), and not by what the device was told
(Conditions.gapMillis, 1,300 s, and a burst of 1). That longer gap is what pays for the tries that nobody hears.

It showed in 2 of 2 runs (29 and 34 contacts in 42 minutes).
--control keeps to c.pmin. It takes about 4 minutes.
"""

import json
import os

os.environ.setdefault("SPEED", "15")
from field import CONTROL, Field, arm, give_up, now, show, skip, worst_hour  # noqa: E402

with Field() as field:
    dock = field.device("chatty")
    field.list_devices({"chatty": dock.coap})
    field.gateway()
    field.register("chatty", reports=True)
    arm(field, dock)
    print("Its arm:", *dock.arms.values())
    dock.least_gap = None if CONTROL else 300
    dock.loses_out = (
        lambda: [what for _, what in dock.contacts[-3:]].count("report") and dock.contacts[-1][1][:3] == "rep"
    )
    end = now() + 2500
    while now() < end:
        for held in list(dock.arms.values()):
            dock.value = 7 if held["side"][0] else 2
        skip(30)
    named = "chatty" in json.dumps(field.call("GET", "/v1/status")[1])
    hour = worst_hour(dock.contacts)
    print("All contacts:", show(dock.contacts))
    print(f"The worst hour has {len(hour)}. Named in status: {named}. Still armed: {bool(dock.arms)}")
    reports = sum(what == "report" for _, what in dock.contacts) or CONTROL or give_up("the device never reported")
    raise SystemExit(reports > 6 and (not named or bool(dock.arms)))
