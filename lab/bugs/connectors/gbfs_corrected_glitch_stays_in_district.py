#!/usr/bin/env python3
"""After a feed has corrected a glitch of many stations, their district is still forecast as if they had emptied.

Promise: P31, P120, and docs/reference/pushes.md, "Corrections": the line "replaces that push".

Steps: 200 stations have had 12 or 13 bikes in each report, every ten minutes for two hours. In one copy of the feed, the next
reports of 150 say 0. The next copy corrects them all to 12, with the same last_reported. With --control they say 12 at once.

Expected: as in the control, nearly all are predicted matches for 5 bikes or more.
Got: the 50 stations that never had under 12 bikes are all rejected. One is at 0.03, and is expected to have one bike.

Cause: Restatements.replace corrects only the sensor's own track. The wrong counts came on schedule, so they were taught to
the neighbours as a shift of the district, and nothing takes that back.

It uses connectors/sources.py.
"""

import collections
import time

from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, place, search, verdict

IDS, GLITCHED = range(200), 150

with OneServer() as rig:
    last = time.time()
    stations = [count(id, 12, last - 600 * 12) for id in IDS]
    places = [{**place(id), "lat": 51.5 + id / 10_000} for id in IDS]
    feed = Feed(lambda: gbfs_file(3600, places), lambda: gbfs_file(1, stations))
    follow_feed(rig)
    for back in range(11, 0, -1):
        stations[:] = [count(id, 12 + back % 2, last - 600 * back) for id in IDS]
        feed.await_rounds(1)
    for bikes in (12 if CONTROL else 0, 12):
        stations[:GLITCHED] = [count(id, bikes, last) for id in IDS[:GLITCHED]]
        feed.await_rounds(1)
    feed.await_rounds(10)
    for id in (5, 180):
        print(rig.must("GET", f"/v1/sensors/{id}/estimate?gte=5"))
    labels = collections.Counter(row["label"] for row in search(rig).values())
    verdict(labels["predicted-match"] < 180, f"200 stations with 12 or 13 bikes are {dict(labels)}")
