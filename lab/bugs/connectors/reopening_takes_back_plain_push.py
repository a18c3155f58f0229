#!/usr/bin/env python3
"""A reopening with an old count replaces a later count that had no as_of, if that one arrived after the closure.

Promise: P125 and P108 (docs/reference/pushes.md): as_of "never takes back a read, or a later push that had none", and
pushes are safe in any order.

Steps: A feed states 12 bikes from 100 s ago, and a closure from 70 s ago. The dock's own push of 0 bikes, from 80 s ago,
arrives late. The feed then reopens it, with its old count. With --control the dock's push arrives before the closure.

Got: a predicted match with 12 bikes. In the control the dock is unchecked.

Cause: A value from before an "out of service" is dropped and leaves no trace, since nothing could once go back behind
that. Restatements.isOutdated therefore does not know of it.
"""

import time

from sources import CONTROL, OneServer, iso, register, search, verdict

with OneServer() as rig:
    register(rig, ["dock"])
    now = time.time()
    old = {"value": 12, "out_of_service": False, "taken_at": iso(now - 100)}
    own = {"value": 0, "taken_at": iso(now - 80)}
    closure = {"out_of_service": True, "taken_at": iso(now - 70), "as_of": iso(now - 70)}
    between = [own, closure] if CONTROL else [closure, own]
    for line in [{**old, "as_of": iso(now - 90)}, *between, {**old, "as_of": iso(now - 50)}]:
        assert not rig.must("POST", "/v1/readings", [{"id": "dock", **line}])["refused"]
    dock = search(rig)["dock"]
    verdict(dock["label"] == "predicted-match", f"the dock whose latest count is 0 is {dock}")
