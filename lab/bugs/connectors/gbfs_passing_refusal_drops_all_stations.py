#!/usr/bin/env python3
"""One passing refusal of registrations makes the feed's gateway drop every station until station_information's ttl
runs out.

Promise: P112.

Steps: Follow a feed whose station_information has a ttl of a day. Replace the cluster as in
docs/operating/backup.md, "Replace a cluster that is lost". Between `create` and `restore`, a station appears in the
feed. After the restore all stations empty. --control adds no station.

Got: no count is saved in 45 s, and the empty stations stay predicted matches.

Cause: the rows are refused since the gateway is not restored yet. FeedFollower.register then replaces `registered`
by the empty set and waits for the whole ttl, and hasNewStation passes over whatever was in the last copy.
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
    search,
    time,
    values,
    verdict,
    within,
)

stations, bikes = [1, 2, 3], 12

with OneServer() as rig:
    feed = Feed(
        lambda: gbfs_file(86400, map(place, stations)),
        lambda: gbfs_file(1, (count(n, bikes, time.time()) for n in stations)),
    )
    follow_feed(rig)
    back_up(rig, "follower")
    rig.start_anew(keep_token=True)
    if not CONTROL:
        stations.append(4)
    feed.await_rounds(3)
    code, said = rig.command("restore", "backup.jsonl.gz", "--old-cluster-stopped")
    assert code == 0, said
    bikes = 0
    saved = within(45, lambda: values(rig)["1"] == 0)
    print(log(rig, "follower")[-700:])
    labels = {id: row["label"] for id, row in search(rig).items()}
    verdict(not saved, f"every station is empty, and they are {labels}")
