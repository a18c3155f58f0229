#!/usr/bin/env python3
"""A second, different value for one time is acknowledged as a repeat and dropped, if the sender's clock is a little
ahead.

Promise: P126 (docs/reference/pushes.md: "Two different readings of a sensor have the same taken_at. The first stays,
and the second is refused"; up to 5 s ahead is allowed).

Steps, with no fault: a dock whose clock is 2 s ahead, and gives whole seconds, pushes 12 and then 0 with one
`taken_at`.

Expected: the second line is in `refused`, so its sender can date it anew. Got: `unchanged: 1`, and the dock keeps
its 12.

Cause: Pushes.contradicts compares `taken_at` with the stored date, and a push that is ahead is stored by its arrival
(Pushes.dateOf).

How often: every run. --control has the clock 1 s behind.
"""

import time

from kit import CONTROL, need, push, register
from rig import Rig

with Rig(3) as rig:
    register(rig, "a", reads_per_hour=0)
    push(rig, "a", 11, time.time() - 60)
    taken = int(time.time()) + (-1 if CONTROL else 2)
    need(push(rig, "a", 12, taken)["created"] == 1)
    reply = push(rig, "a", 0, taken)
    print(reply, rig.must("GET", "/v1/sensors/a")["reading"])
    raise SystemExit(0 if reply["refused"] else 1)
