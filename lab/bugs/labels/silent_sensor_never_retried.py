#!/usr/bin/env python3
"""While other sensors of its shard keep moving, a sensor that fell silent is never tried again, even with confidence=1.

Promises: P131 (a mended sensor is read within 15 minutes under confidence=1); docs/internals/planner.md: a silent
sensor is "tried after 30 s, 2 minutes and 8 minutes".
Steps: an air monitor is missing from its gateway's list, and four reads fail. It is then added. Meanwhile 600
monitors on buses get a new place every 10 s. Search for the mended one every 10 s with confidence=1.
Expected: it is read within two minutes. Got: `no-reply`, with no contact, for as long as the buses move. --long
waits 1,000 s. Eight buses are enough for that, once the sensor has missed five reads.
Cause: moves make TableCompaction rebuild the shard's state about every 40 s. The new Planner has no times of
contact, and Silences.grow starts every silent sensor's pause afresh. So no pause that is longer than the time
between rebuilds ever ends. It showed in 4 of 4 runs. Strict searches every 2 s did get it read, after 123 to 684 s,
probably by falling just after a rebuild. It takes about four minutes. With --control the buses stand still.
"""

import sys
import time

from common import CONTROL, Lone, place, register, require, run, search
from rig import DEVICE_PORT

QUERY = "kind=air-monitor&lt=50&confidence=1&where.mount=pole"


def check():
    with Lone() as rig:
        rig.start_gateway({"other": 12})

        def drive(step):
            register(
                rig,
                [
                    {
                        "id": f"bus{n}",
                        "kind": "air-monitor",
                        "reads_per_hour": 0,
                        "lat": place(n)["lat"] + 0.0005 * step,
                        "lon": place(n)["lon"],
                    }
                    for n in range(600)
                ],
            )

        drive(0)
        register(
            rig, [{"id": "fixed", "kind": "air-monitor", "gateway": "g", "attributes": {"mount": "pole"}, **place(0)}]
        )
        time.sleep(8)
        began = time.time()
        while time.time() < began + 65:  # Its reads fail after about 0, 6, 21 and 51 s.
            row = search(rig, QUERY)["fixed"]
            time.sleep(0.5)
        require(row["reason"] == "no-reply", "the monitor is not silent")
        rig.values["fixed"] = 12
        with open(rig.folder + "/devices.csv", "a") as file:
            file.write(f"fixed,http://127.0.0.1:{DEVICE_PORT}/fixed\n")
        mended, step = time.time(), 0
        while time.time() < mended + (1000 if "--long" in sys.argv else 145):
            step += 1
            if not CONTROL:
                drive(step)
            row = search(rig, QUERY)["fixed"]
            if row.get("reading"):
                print(f"It was read {time.time() - mended:.0f} s after it was mended.")
                return False
            time.sleep(10)
        print(
            f"{time.time() - mended:.0f} s after it was mended, it is {row['label']} ({row['reason']}), and has had",
            len(rig.contacts["fixed"]),
            "contacts.",
        )
        print(rig.command("sensors", "show", "fixed")[1])
        return True


run(check)
