#!/usr/bin/env python3
"""Repeating an acknowledged request of pushes leaves a sensor unchecked, if one of its times falls on a whole second.

Promise: P108 (a push is safe to repeat in any order) and P43.

Steps, with no fault: a dock with no budget pushes 0 at 12:00:00.000 and 12 at 12:00:00.400, and is a match. The source
sends both again, as after a lost reply. Another dock's later push is "out of service".

Expected: nothing changes. Got: the repeats are acknowledged as `unchanged`, and both docks are unchecked.
Repeating the later push does not help, so they stay so until their values change.

Cause: Pushes.takeRepeat takes any push in whole seconds for one that may follow a finer one of that second
(mayFollowLast), also if it has already been put before it. A disputed newest then ignores all repeats.

--control dates the earlier push at 12:00:00.001.
"""

import time

from kit import CONTROL, need, push, register, row
from rig import Rig

LATER = {"filled": 12, "closed": None}

with Rig(1) as rig:
    second = int(time.time()) - 20

    def send_and_look(when):
        for id, value in LATER.items():
            print(id, push(rig, id, 0, second + (0.0015 if CONTROL else 0)), push(rig, id, value, second + 0.4))
        time.sleep(2)
        rows = {id: row(rig, id) for id in LATER}
        print(when, {id: (one["label"], one.get("probability")) for id, one in rows.items()})
        return [id for id, one in rows.items() if one["label"] == "unchecked"]

    for id in LATER:
        register(rig, id, reads_per_hour=0)
    need(not send_and_look("At first:"), "the pushes were not taken")
    raise SystemExit(1 if send_and_look("After the repeat:") else 0)
