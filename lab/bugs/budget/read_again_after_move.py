#!/usr/bin/env python3
"""A sensor that has just answered is read again within a second or two, if it is moved or registered again meanwhile.

Promise: P77 (docs/results/storms.md): under a herd of queries, no sensor that answered is read again within 5 s.

Steps, with no fault: an app asks for verified matches all the time. Just after a dock has answered, the operator
moves it by 400 m. Another is removed and registered again at its place. A third, which answers with an `age`, only
gets an attribute.

Expected: each rests for 5 s. Got: each is read again after about a second, which takes the second of its three saved
reads.

Cause: the rest is kept in two places, and neither follows the sensor. Registrar.arrive and forgetIfElsewhere set
sentTickMillis to 0, as it is anyway for a stored sample, and Silences.lastContact is by slot, which
Registrar.moveWithin changes.

It showed for all three docks in every run. --control leaves the writes out.
"""

import os
import time

os.environ["SPEED"] = "1"
from field import CONTROL, Field, give_up  # noqa: E402

with Field() as field:
    docks = [field.device("moved"), field.device("again"), field.device("stored", {"value": 7, "age": 0})]
    field.list_devices({dock.id: dock.http for dock in docks})
    field.gateway()
    early = 0
    for dock in docks:
        field.register(dock.id)
        field.search_until(lambda: field.call("GET", "/v1/sensors/" + dock.id)[1].get("reading"), 60) or give_up(
            "no read"
        )
        if not CONTROL:
            if dock.id == "again":
                field.write("DELETE", "/v1/sensors/again")
            field.register(
                dock.id, **{"moved": {"lat": 51.5036}, "again": {}, "stored": {"attributes": {"lit": "yes"}}}[dock.id]
            )
        field.search_until(lambda: len(dock.contacts) > 1, 8)
        gap = dock.contacts[1][0] - dock.contacts[0][0] if len(dock.contacts) > 1 else 8
        print(f"{dock.id}: read again after {gap:.1f} s")
        early += gap < 4
        time.sleep(0.5)
    raise SystemExit(early > 0)
