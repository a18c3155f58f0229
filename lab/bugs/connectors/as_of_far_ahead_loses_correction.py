#!/usr/bin/env python3
"""If a source's clock is over 5 s ahead, its correction is acknowledged and dropped, or is undone by a repeat.

Promise: P108 (docs/reference/pushes.md): a push is safe to repeat, in any order, and a line with a later as_of replaces one
with the same taken_at. Nothing bounds as_of, and a line that cannot be used is refused.

Steps: A source whose clock is 10 s ahead passes on a station's report of a minute ago, 12 bikes, and as of half a second later
corrects that to 0. For `repeated` the first request is then sent again. For `batched` both lines are in one request.
--control has a true clock.

Expected: 0 bikes, or a refusal, as a taken_at that is so far ahead gets.
Got: no line is refused, and both docks have 12 bikes.

Cause: PushWriter.pushOf silently cuts as_of down to 5 s after its arrival. So a repeat gets a later one each time, and the
lines of one request all get the same.

It uses connectors/sources.py.
"""

import time

from sources import CONTROL, OneServer, iso, register, values, verdict

with OneServer() as rig:
    register(rig, ["repeated", "batched"])
    taken, now = iso(time.time() - 60), time.time() + (0 if CONTROL else 10)

    def push(*lines):
        body = [{"id": id, "value": value, "taken_at": taken, "as_of": iso(at)} for id, value, at in lines]
        if refused := rig.must("POST", "/v1/readings", body)["refused"]:
            assert not CONTROL
            verdict(False, f"the source is told: {refused}")

    push(("batched", 12, now - 0.5), ("batched", 0, now))
    push(("repeated", 12, now - 0.5))
    push(("repeated", 0, now))
    push(("repeated", 12, now - 0.5))
    got = values(rig)
    verdict(set(got.values()) != {0}, f"after corrections to 0 bikes, the docks have {got}")
