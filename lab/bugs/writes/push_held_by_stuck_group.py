#!/usr/bin/env python3
"""A push to a group that waits for a server is held for over 30 s, where other writes are refused at once.

Promise: P47 (docs/operating/restart.md: "Writes to it are refused within 2 s"). docs/reference/pushes.md lists when
a push waits 30 s, and this is not among the cases.

Steps: kill two of three servers. Wait until a PUT is refused within 2 s. Then push one reading.

Expected: a 503 within 2 s (the script allows 10). Got: a 503 after about 32 s, which blames a move, a restore or a
split, and does not name the lost servers.

Cause: PushWriter.lookUp uses a RetryDeadline of its own, which does not give up on NO_MAJORITY, and turns every
failure into "try again".

How often: every run. --control sends a PUT in place of the push.
"""

import time

from kit import CONTROL, iso, need, register
from rig import Rig, until

PUT = ("PUT", "/v1/sensors/a", {"kind": "bike-dock", "lat": 1, "lon": 1, "reads_per_hour": 0})
with Rig(3) as rig:

    def timed(*request):
        start = time.time()
        status, reply = rig.call(*request)
        return status, time.time() - start, reply.get("detail")

    register(rig, "a", reads_per_hour=0)
    rig.kill(2, 3)
    time.sleep(15)
    print("A PUT:", until(lambda: (got := timed(*PUT))[0] == 503 and got[1] < 2 and got, "a quick refusal", 90))
    got = (
        timed(*PUT)
        if CONTROL
        else timed("POST", "/v1/readings", [{"id": "a", "value": 1, "taken_at": iso(time.time())}])
    )
    print("Then:", got)
    need(got[0] in (0, 503))
    raise SystemExit(1 if got[1] > 10 else 0)
