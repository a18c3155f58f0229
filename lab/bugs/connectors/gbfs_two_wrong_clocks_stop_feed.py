#!/usr/bin/env python3
"""Two stations with wrong clocks stop all readings of a quiet feed, so an empty or closed station goes on matching.

Promise: P129 ("a bad station stops no other") and P112 (each usable count is saved; a closed station is out of
service).

Steps: a feed has 50 stations that report when their count changes, and last did so 20 minutes ago, as at night. Then
two of them state a last_reported that is a day ahead. Station 3 reports, with the true time, that it is empty, and
station 4 is closed. --control gives only one station a wrong clock.

Expected: stations 3 and 4 match no longer. Got: the whole file is refused, and both still have their 9 bikes.

Cause: StationReadings.requireReportsInZone counts only stations that reported in the last five minutes, or in the
future. So two wrong clocks are "most" whenever fewer than two other stations have just reported.
"""

import time

from rig import until
from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, log, place, search, values, verdict, within

with OneServer() as rig:
    stations = {id: count(id, 9, time.time() - 1200) for id in range(1, 51)}
    Feed(lambda: gbfs_file(3600, map(place, stations)), lambda: gbfs_file(1, stations.values()))
    follow_feed(rig)
    until(lambda: list(values(rig).values()) == [9] * 50, "the first counts", 60)
    for id in (1,) if CONTROL else (1, 2):
        stations[id] = count(id, 9, time.time() + 86400)
    stations[3] = count(3, 0, time.time())
    stations[4] = count(4, 9, time.time() - 1200, renting=False)

    def labels():
        rows = search(rig, "kind=bike-dock&gte=1")
        return [row["label"] for row in rows.values() if row["id"].replace(":", "-").split("-")[-1] in ("3", "4")]

    assert len(labels()) == 2, list(values(rig))[:3]
    held = within(45, lambda: labels() == ["rejected"] * 2)
    print(log(rig, "follower")[-400:])
    verdict(not held, f"the empty and the closed station are {labels()}")
