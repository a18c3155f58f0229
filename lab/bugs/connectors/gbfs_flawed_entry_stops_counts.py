#!/usr/bin/env python3
"""A flaw in a registered station's description stops its counts, so an empty station goes on matching.

Promise: P112 (each usable count is saved).

Steps: Two stations are followed. Then station_information lists one twice, with two region_ids, and gives the other
a name of 90 Japanese characters. Both empty. --control leaves station_information alone.

Got: both stay predicted matches. The log also says that the first is not in station_information.

Cause: FeedFollower pushes only for what the last StationRegistrar.register gave, which omits any station whose entry
is refused, even if its sensor exists.
"""

from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, log, place, search, time, verdict

places = [place(1), place(2)]
bikes = {1: 12, 2: 12}

with OneServer() as rig:
    feed = Feed(lambda: gbfs_file(1, places), lambda: gbfs_file(1, (count(n, bikes[n], time.time()) for n in bikes)))
    follow_feed(rig)
    if not CONTROL:
        places = [
            {**place(1), "region_id": "north"},
            {**place(1), "region_id": "centre"},
            {**place(2), "name": "駅" * 90},
        ]
    feed.await_rounds(4)
    bikes = {1: 0, 2: 0}
    feed.await_rounds(10)
    print(log(rig, "follower")[-700:])
    labels = {id: row["label"] for id, row in search(rig).items()}
    verdict("predicted-match" in labels.values(), f"both stations have been empty for ten copies, and are {labels}")
