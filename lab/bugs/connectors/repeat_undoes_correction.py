#!/usr/bin/env python3
"""If a source's clock is a little ahead, the repeat of a push undoes its correction, which has a later as_of.

Promise: P108 (docs/reference/pushes.md): a push is safe to repeat, in any order, and a line with a later as_of replaces
one with the same taken_at. A clock may be up to 5 s ahead.

Steps: A source whose clock is 3 s ahead states 12 bikes, and as of half a second later corrects that to 0. For `repeated`
the first request is then sent again. For `batched` both lines are in one request. --control has a true clock.

Got: no line is refused, and both docks are predicted matches with 12 bikes.

Cause: PushWriter cuts an as_of down to the time of its arrival. So a repeat gets a later one each time, and the lines
of one request all get the same.
"""

import time

from sources import CONTROL, OneServer, iso, register, values, verdict

with OneServer() as rig:
    register(rig, ["repeated", "batched", "other"])
    taken = iso(time.time() - 60)

    def push(*lines):
        body = [{"id": id, "value": value, "taken_at": taken, "as_of": iso(at)} for id, value, at in lines]
        assert not rig.must("POST", "/v1/readings", body)["refused"]

    push(("other", 1, time.time()))
    now = time.time() + (0 if CONTROL else 3)
    push(("batched", 12, now - 0.5), ("batched", 0, now))
    push(("repeated", 12, now - 0.5))
    push(("repeated", 0, now))
    push(("repeated", 12, now - 0.5))
    got = values(rig)
    verdict(got["repeated"] != 0 or got["batched"] != 0, f"after corrections to 0 bikes, the docks have {got}")
