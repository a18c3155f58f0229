#!/usr/bin/env python3
"""After a restore, a station that is newer than the backup is not registered again until station_information's ttl
runs out.

Promise: P112, and docs/sensors/gbfs.md ("It registers each station").

Steps: Follow a feed, back up, add a station, and replace the cluster from the backup. --control backs up after the
station was added.

Got: each of its counts is refused, and complete answers lack it, for the 45 s watched.

Cause: FeedFollower keeps the station in `registered`, whatever the cluster says of its pushes.
"""

from sources import (
    CONTROL,
    Feed,
    OneServer,
    back_up,
    count,
    follow_feed,
    gbfs_file,
    log,
    place,
    time,
    until,
    values,
    verdict,
    within,
)

stations = [1]

with OneServer() as rig:
    feed = Feed(
        lambda: gbfs_file(86400, map(place, stations)),
        lambda: gbfs_file(1, (count(n, 12, time.time()) for n in stations)),
    )
    follow_feed(rig)
    if not CONTROL:
        back_up(rig, "follower")
    stations.append(2)
    until(lambda: values(rig).get("2"), "the new station")
    if CONTROL:
        back_up(rig, "follower")
    rig.start_anew(keep_token=True)
    code, said = rig.command("restore", "backup.jsonl.gz", "--old-cluster-stopped")
    assert code == 0, said
    feed.await_rounds(2)
    back = within(45, lambda: values(rig).get("2"))
    print(log(rig, "follower")[-600:])
    verdict(
        not back, f"after the restore, the feed has the stations {stations}, and a complete answer has {values(rig)}"
    )
