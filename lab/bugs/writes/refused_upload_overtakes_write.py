#!/usr/bin/env python3
"""A model upload that is refused with a 400 still leaves its ticket. A good write is then refused as overtaken,
though nothing was saved.

Promise: P43 (a try that got a 4xx changed nothing), and P123 (docs/reference/write-order.md: a retry with the same
ticket and content gets a 200; the 409 is for a later write that was saved).

Steps, with no fault: take two tickets. With the later one, upload an air monitor's model to a dock, and a damaged
model to the kind; both get a 400. With the earlier one, pause the dock, and change the kind.

Expected: two 200s. Got: two 409s, "a write ... with a later ticket was saved first". The dock is not paused.

Cause: ModelWriter.tryAll and putShared stamp the row before any shard has looked at the model, and only a shard
validates it.

How often: every run. --control leaves out the refused uploads.
"""

from kit import CONTROL, need, register
from rig import Rig

with Rig(3) as rig:
    register(rig, "dock", reads_per_hour=0)
    register(rig, "air", "air-monitor", reads_per_hour=0)
    cases = [
        ("/v1/sensors/dock", rig.must("GET", "/v1/sensors/air/model")["model"], {"paused": True}),
        ("/v1/kinds/bike-dock", "AAAA", {"max_age_s": 600}),
    ]
    wrong = 0
    for path, model, change in cases:
        earlier, later = [
            {"Authorization": "Bearer " + rig.token, "Harbinger-Ticket": rig.must("POST", "/v1/tickets")["ticket"]}
            for _ in range(2)
        ]
        if not CONTROL:
            status, reply = rig.call("PUT", path + "/model", {"model": model}, headers=later)
            need(status == 400, status, reply)
        status, reply = rig.call("PATCH", path, change, headers=earlier)
        print(path, status, reply.get("detail", ""))
        need(status in (200, 409))
        wrong += status == 409
    raise SystemExit(1 if wrong else 0)
