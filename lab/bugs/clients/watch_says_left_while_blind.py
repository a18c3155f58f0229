#!/usr/bin/env python3
"""A blind watch says that sensors have left, though they only moved within its area.

Promise: P101 (it "does not say that those sensors left").

Steps: Five servers, replicas=3, and 1,000 docks in small shards. Pause the watch's server, move 100 docks within the
area, kill two other servers, and resume. --control moves none.

Got: 14 to 20 are in `left`. An incomplete listing also has a few at their old places (H3), which is printed and not
judged.

Cause: KnownRows.replace keeps an absent or unconfirmed sensor only if its *old* place is in a missing box, even for
a watch that covers the box that it may have gone to.
"""

import random

from common import BASE, CONTROL, RawWatch, Rig, fail, insist, time, until

AREA = "kind=bike-dock&gte=5&bbox=-1,50,1,52"
chance = random.Random(1)


def sensor(n):
    return {
        "id": f"d{n}",
        "kind": "bike-dock",
        "reads_per_hour": 0,
        "lat": round(chance.uniform(51, 51.5), 4),
        "lon": round(chance.uniform(0, 0.5), 4),
    }


class Five(Rig):
    def start(self, n, *more):
        super().start(n, "--threads", "1", *more)


with Five(5, "256m") as rig:
    insist(rig, "PATCH", "/v1/settings", {"replicas": 3, "shard_sensors": 100})
    insist(rig, "POST", "/v1/sensors", [sensor(n) for n in range(1000)])
    time.sleep(20)
    rig.heal()
    watch = RawWatch(BASE + 1, "/v1/watch?" + AREA)
    until(lambda: len(watch.table) == 1000 and watch.events[-1].get("complete"), "the snapshot")

    rig.signal(1, "STOP")
    moved = [] if CONTROL else [sensor(n) for n in range(100)]
    if moved:
        insist(rig, "POST", "/v1/sensors", moved, server=2)
    rig.kill(4, 5)
    rig.signal(1, "CONT")
    time.sleep(15)
    if watch.over or [event for event in watch.events if "complete" in event][-1]["complete"]:
        fail("the watch has ended, or no shard has lost its majority")
    left = [id for event in watch.events for id in event.get("left", [])]
    rows = {row["id"]: row for row in insist(rig, "GET", "/v1/search?" + AREA)["candidates"]}
    print(
        "An incomplete listing has",
        sum(rows.get(row["id"], row)["lat"] != row["lat"] for row in moved),
        "moved sensors at their old places",
    )
    verdict = "BROKEN" if left else "Held"
    print(
        f"{verdict}: no sensor left the area, and the watch said that {len(left)} did; its table has {len(watch.table)} of 1000"
    )
    raise SystemExit(1 if left else 0)
