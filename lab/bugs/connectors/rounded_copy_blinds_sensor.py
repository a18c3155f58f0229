#!/usr/bin/env python3
"""Reading a gauge takes its forecast away, if it answers with the sample that it has pushed, rounded differently.

Promise: P18 (a probability is null only without evidence), and docs/sensors/device-replies.md: a stored reply
"improves the forecast". The rule in docs/reference/pushes.md for two values that "differ" has no tolerance.

Steps: A gauge pushes 1.234 m. Its URL gives 1.23 m, with the same time. One app searches with confidence=1, and then
another for at least 0.5 m. With --control both say 1.234.

Got: the match at 0.99 turns unchecked, with `no-model` and no probability, until its next sample.

Cause: NewestObservation.says compares exactly, so ReadingOrder finds a dispute and withholds the forecast, even from
searches that both values match.
"""

import time

from rig import until
from sources import CONTROL, DEVICE_URL, OneServer, iso, read_device, search, verdict

TAKEN_AT, contacts = iso(time.time() - 60), []


def reply():
    contacts.append(time.time())
    return {"value": 1.234 if CONTROL else 1.23, "time": TAKEN_AT}


with OneServer() as rig:
    read_device(rig, reply, f"id,kind,lat,lon,url\nweir,river-gauge,51.5,-0.12,{DEVICE_URL}\n")
    rig.must("POST", "/v1/readings", [{"id": "weir", "value": 1.234, "taken_at": TAKEN_AT}])
    until(lambda: search(rig, "kind=river-gauge&gte=0.5&confidence=1") and contacts, "the read", 60)
    time.sleep(3)
    row = search(rig, "kind=river-gauge&gte=0.5")["weir"]
    verdict(row["label"] != "predicted-match", str(row))
