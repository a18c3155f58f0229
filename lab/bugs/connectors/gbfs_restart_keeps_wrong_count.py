#!/usr/bin/env python3
"""After a restart of the feed's gateway, a station keeps a count or a closure that the feed no longer states.

Promise: P112 (docs/sensors/gbfs.md): each usable count is saved, and only a station that is not renting is out of
service. journal/gbfs-feeds.md foresees this. No user's page or known issue has it.

Steps: Station 1 has 12 bikes, and station 2 is closed. Both reported a minute ago. The gateway is stopped. With no
new report from either, the publisher corrects station 1 to 0 bikes and reopens station 2. The gateway is started.
--control leaves it running.

Expected: as in the control, station 1 does not match and station 2 is not rejected. Got: station 1 stays a predicted
match with 12 bikes, and station 2 stays rejected with probability 0, until each reports again or max_age_s has
passed.

Cause: StationReadings.lastSent is only in memory, so dateOf cannot put the new statement after the one that the
cluster holds.

Showed: 2 of 2 runs.
"""

import time

from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, log, place, search, stop, verdict, within

with OneServer() as rig:
    reported = time.time() - 60
    stations = [count(1, 12, reported), count(2, 18, reported, renting=False)]
    feed = Feed(lambda: gbfs_file(3600, [place(1), place(2)]), lambda: gbfs_file(2, stations))
    follow_feed(rig)

    def labels():
        return {id: row["label"] for id, row in search(rig).items()}

    assert labels() == {"1": "predicted-match", "2": "rejected"}

    if not CONTROL:
        stop(rig, "follower")
    stations[:] = [count(1, 0, reported), count(2, 18, reported)]
    if not CONTROL:
        follow_feed(rig)
    right = within(30, lambda: (now := labels())["1"] != "predicted-match" and now["2"] != "rejected")
    print("\n".join(line[:200] for line in log(rig, "follower").splitlines()[-3:]))
    verdict(not right, f"the empty station is {labels()['1']}, and the one that rents 18 bikes is {labels()['2']}")
