#!/usr/bin/env python3
"""After a fault code is declared, the push that brings a sensor back into service is acknowledged and thrown away.

Promise: P108 (docs/reference/pushes.md: an acknowledged push is saved, and labels follow at once), and
docs/sensors/pushed-readings.md (`unchanged` is for repeats and late readings; out of service lasts "until it gives a
later value").

Steps, with no fault: a dock pushes 77, a code that its kind does not know yet, and then "out of service". The
operator declares the code with PATCH /v1/kinds (for an air monitor: narrows the range). Two seconds after that 200,
the mended device pushes 12, taken now.

Expected: `created`, the reading 12, and a predicted match.
Got: a 200 with `unchanged: 1`. The sensor has no reading, is still out of service, and has probability 0. Sending
the push again does not help; only a further reading does. The change of the kind also turns the sensor from rejected
to unchecked.

Cause: ShardMachine.redefine rebuilds the shard. ShardState.install calls forgetImpossibleReading, and so
forgetReadings, which wipes the time of the later "out of service" but leaves its flag.
Registrar.keepOutOfServiceTime mends that only for a change of capacity. Observations.yieldsToOutOfService then takes
any value to be perhaps earlier. The same loss after a restore was fixed (journal/pushed-readings.md).

How often: both sensors in every run. --control makes a change of the kinds that leaves the first value possible.
"""

import time

from kit import CONTROL, need, push, register, row
from rig import Rig

CHANGES = {"bike-dock": {"fault_codes": [78 if CONTROL else 77]}, "air-monitor": {"max": 80 if CONTROL else 70}}
with Rig(3) as rig:
    lost = 0
    for kind, change in CHANGES.items():
        register(rig, kind, kind, reads_per_hour=0)
        need(
            push(rig, kind, 77, time.time() - 600)["created"] == 1
            and push(rig, kind, None, time.time() - 300)["created"] == 1
        )
        rig.must("PATCH", "/v1/kinds/" + kind, change)
        time.sleep(2)
        taken = time.time()
        replies = [push(rig, kind, 12, taken) for _ in range(2)]
        state, one = rig.must("GET", "/v1/sensors/" + kind), row(rig, kind, kind=kind)
        print(
            kind,
            replies[0],
            "reading:",
            state["reading"],
            "out of service:",
            state["answered_out_of_service"],
            one["label"],
            one["probability"],
        )
        lost += not replies[0]["refused"] and (state["reading"] or {}).get("value") != 12
    print(f"{lost} of {len(CHANGES)} acknowledged newest readings were lost")
    raise SystemExit(1 if lost else 0)
