#!/usr/bin/env python3
"""A station_status within the limit of 64 MiB ends the feed's gateway, on the heap that the manual gives it.

Promise: P112, docs/sensors/gbfs.md ("A file may have up to 64 MiB") and docs/sensors/gateway.md (-Xmx400m).

Steps: Follow a feed of 132,000 stations, whose station_status has 63 MiB. --control has 5,000. One of 47 MiB got
through its first round.

Got: an OutOfMemoryError, and exit code 3.

Cause: FeedClient.bodyOf holds the bytes and a whole JSON tree, and FeedFollower.round holds both files' trees at once.
"""

from sources import CONTROL, Feed, OneServer, count, gbfs_file, json, log, place, spawn, time, until, verdict

STATIONS = 5_000 if CONTROL else 132_000

with OneServer() as rig:
    now = time.time()
    information = gbfs_file(
        86400, ({**place(n), "lat": 51 + n // 300 / 1000, "lon": n % 300 / 1000} for n in range(STATIONS))
    )
    status = gbfs_file(
        60,
        (
            {
                **count(n, 7, now),
                "is_returning": True,
                "num_docks_available": 13,
                "num_bikes_disabled": 0,
                "num_docks_disabled": 0,
                "vehicle_types_available": [
                    {"vehicle_type_id": "bike", "count": 4},
                    {"vehicle_type_id": "ebike", "count": 2},
                    {"vehicle_type_id": "cargo", "count": 1},
                ],
                "vehicle_docks_available": [
                    {"vehicle_type_ids": ["bike", "ebike"], "count": 10},
                    {"vehicle_type_ids": ["cargo"], "count": 3},
                ],
            }
            for n in range(STATIONS)
        ),
    )
    print(
        f"station_status has {len(json.dumps(status)) >> 20} MiB, and station_information {len(json.dumps(information)) >> 20}"
    )
    Feed(lambda: information, lambda: status)
    spawn(rig, "follower", "gateway", "bikes", "--gbfs", Feed.URL)
    until(
        lambda: rig.processes["follower"].poll() is not None or "ready bikes" in log(rig, "follower"),
        "the gateway",
        150,
    )
    print(log(rig, "follower")[-600:])
    code = rig.processes["follower"].poll()
    verdict(code is not None, f"the gateway's exit code is {code}")
