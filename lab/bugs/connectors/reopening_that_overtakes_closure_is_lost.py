#!/usr/bin/env python3
"""A reopening with no value is acknowledged and forgotten, if it arrives before the earlier closure that it takes back.

Promise: P108. docs/reference/pushes.md: a push "is safe to repeat, in any order".
Steps: No fault. A source closes a dock as of 30 s ago, and reopens it with no value as of 10 s ago. The closure's request
is the later to arrive, as after a retry. With --control they come in order.
Expected: unchecked, as in the control. Got: rejected as out of service. A feed mends it with its next copy.
Cause: Restatements.reopen notes its as_of only if it finds a closure to dispute.
"""

import time

from sources import CONTROL, OneServer, iso, register, search, verdict

with OneServer() as rig:
    register(rig, ["dock"])
    now = time.time()
    lines = [
        {"id": "dock", "out_of_service": closed, "taken_at": iso(now - age), "as_of": iso(now - age)}
        for closed, age in ((True, 30), (False, 10))
    ]
    for line in lines if CONTROL else lines[::-1]:
        assert not rig.must("POST", "/v1/readings", [line])["refused"]
    dock = search(rig)["dock"]
    verdict(dock["label"] == "rejected", f"the reopened dock is {dock}")
