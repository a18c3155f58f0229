#!/usr/bin/env python3
"""A station that reopens with a count which the cluster refuses stays "out of service", with probability 0.

Promise: P112. docs/sensors/gbfs.md: "If it reopens with no usable count, it is `unchecked`."

Steps: No fault. Three stations are closed, and then reopen. They give
-1 bikes (for "unknown"), 12 bikes with a last_reported of two years ago, and no count. With --control none gives a count.

Expected: none is rejected. Got: only the one with no count is unchecked.

Cause: StationReadings sends a bare reopening only if it finds the count unusable itself. Otherwise the reopening is in the
count's line, and is refused with it.

It uses connectors/sources.py.
"""

import time

from rig import until
from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, log, place, search, verdict

reopened = False


def status():
    now = time.time()
    if not reopened:
        return gbfs_file(1, [count(n, 12, now - 60, False) for n in range(3)])
    given = [(-1, now), (12, now - 730 * 86400), (None, now)]
    return gbfs_file(1, [count(n, None if CONTROL else bikes, at) for n, (bikes, at) in enumerate(given)])


with OneServer() as rig:
    feed = Feed(lambda: gbfs_file(3600, map(place, range(3))), status)
    follow_feed(rig)
    until(lambda: [row["probability"] for row in search(rig).values()] == [0] * 3, "the closures", 60)
    reopened = True
    feed.await_rounds(2)
    rows = search(rig)
    print(log(rig, "follower")[-900:], *rows.values(), sep="\n")
    print(
        [
            (f["id"], f["properties"]["out_of_service"])
            for f in rig.must("GET", "/ogc/collections/bike-dock/items")["features"]
        ]
    )
    wrong = sorted(id for id, row in rows.items() if row["label"] == "rejected")
    verdict(wrong, f"open stations that count as out of service: {wrong}")
