#!/usr/bin/env python3
"""A device gets over 30 contacts in an hour when further sensors are declared beside the one that it had.

Promise: P106 (docs/sensors/shared-devices.md), and so the brief's third. That page makes a share wait 61 minutes
"because the contacts of the past hour still count".

Steps, with no fault: a station has one sensor, `bikes`, with no `device` and the default budget. It is read three
times. The operator then adds the station's other values in one bulk write, as `harbinger import` does: 30 rows with
one `device` and a share of 1 each. At no time did two sensors share a battery that was not declared. So many rows
only save time: after a busy hour, one further sensor is enough.

Expected: a refusal, or the new sensors rest, just as when `bikes` had the `device` from the start. Got: 32 contacts
in a minute.

Cause: ShareClaims.Write.claims claims only the new budget for a sensor that joins a device. The 30 that it had until
then are held nowhere.

It showed in 2 of 2 runs.
--control gives `bikes` the device from the start.
"""

import os

os.environ["SPEED"] = "1"
from field import CONTROL, Field, give_up, show  # noqa: E402

with Field() as field:
    station = field.device("bikes")
    others = [f"rack{n}" for n in range(29)]
    field.list_devices({id: f"{station.coap}/{id}" for id in ["bikes", *others]})
    field.gateway()
    field.register("bikes", **{"device": "station"} if CONTROL else {})
    field.search_until(lambda: len(station.contacts) >= 3, 200) or give_up("the device was not read")

    share = {"lat": 51.5, "lon": -0.12, "gateway": "g", "device": "station", "reads_per_hour": 1}
    rows = [{"id": id, "kind": "bike-dock", **share} for id in ["bikes", *others]]
    print("The import:", str(field.write("POST", "/v1/sensors", rows))[:300])
    field.search_until(lambda: len(station.contacts) >= 32, 15)
    print(len(station.contacts), "contacts:", show(station.contacts))
    raise SystemExit(len(station.contacts) > 30)
