#!/usr/bin/env python3
"""After a copy of station_status lacks a station, it keeps a count or a closure that the feed no longer states.

Promise: P112. docs/sensors/gbfs.md expects incomplete copies.

Steps: Two stations are absent for two copies. They return with their old last_reported: one now empty, and one
reopened. --control makes the same changes with no absence.

Got: the empty station matches at 0.99, and the open one is rejected at 0.

Cause: StationReadings.read forgets absent stations (lastSent.retainAll), so dateOf cannot date the new statement
after the old. It is akin to connectors/gbfs_restart_keeps_wrong_count.py, with no restart.
"""

from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, log, place, search, time, values, verdict

reported = time.time() - 60
stations = [count(1, 12, reported), count(2, 12, reported, renting=False), count(3, 12, reported)]

with OneServer() as rig:
    feed = Feed(lambda: gbfs_file(3600, map(place, (1, 2, 3))), lambda: gbfs_file(1, stations))
    follow_feed(rig)
    if not CONTROL:
        stations = stations[2:]
    feed.await_rounds(1)
    stations = [count(1, 0, reported), count(2, 12, reported), count(3, 12, reported)]
    feed.await_rounds(10)
    rows = search(rig)
    print(log(rig, "follower")[-500:])
    verdict(
        values(rig)["1"] != 0 or rows["2"]["label"] == "rejected",
        f"the empty station is {rows['1']}, and the open one with 12 bikes is {rows['2']}",
    )
