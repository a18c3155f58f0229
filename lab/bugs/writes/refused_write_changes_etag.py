#!/usr/bin/env python3
"""A write that got a 409 raises its sensor's version and ETag about 35 s later, so a right If-Match then gets a 412.

Promise: P43 (docs/apps/writes.md, docs/apps/errors.md: a try that got a 4xx changed nothing), and P114 (a 412 means
that someone changed the thing).

Steps, with no fault: sensors a and b hold 20 reads an hour on the devices one and two. PATCH a with device two is
refused with a 409. Nobody writes for a minute. Then a is renamed with If-Match and the ETag that it had after the
refusal.

Expected: version 1 throughout, and a 200. Got: version 2, and a 412.

Cause: ShareClaims.Write.claims also sends the old device a claim for nothing, with the next version. That is saved
though the new device refuses. ShareSweeper.look takes it for an abandoned write, and makes an empty write
(`rewritten`) to use the version up.

How often: every run. --control leaves out the refused write.
"""

import time

from kit import CONTROL, need, register
from rig import Rig

with Rig(3) as rig:
    rig.must("PUT", "/v1/gateways/depot", {})
    register(rig, "a", gateway="depot", device="one", reads_per_hour=20)
    register(rig, "b", gateway="depot", device="two", reads_per_hour=20)
    if not CONTROL:
        status, reply = rig.call("PATCH", "/v1/sensors/a", {"device": "two"})
        need(status == 409, status, reply)
    before = rig.must("GET", "/v1/sensors/a")["version"]
    time.sleep(60)
    after = rig.must("GET", "/v1/sensors/a")["version"]
    headers = {"Authorization": "Bearer " + rig.token, "If-Match": f'"{before}"'}
    status, reply = rig.call("PATCH", "/v1/sensors/a", {"name": "Quay"}, headers=headers)
    print(
        f"version {before}, and {after} a minute later with no write; If-Match gets {status}", reply.get("detail", "")
    )
    need(status in (200, 412))
    raise SystemExit(1 if after != before or status == 412 else 0)
