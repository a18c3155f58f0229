#!/usr/bin/env python3
"""A feed's reopening takes back a dock's own, later "out of service", if the feed had closed the station in between.

Promise: P125, P25, and docs/reference/pushes.md: "`as_of` never takes back a read, or a later push that had none."

Steps: Two stations of a GBFS feed reported 12 bikes two minutes ago. Station 1 then pushes "out of service" itself, with no
as_of. Station 2 says so in answer to a read. The feed closes both for a moment, and opens them with the same old counts.
With --control the feed never closes them.

Expected: as in the control, neither matches, since the last thing that each said is "out of service".
Got: station 1 is a predicted match, by a count from before its fault. In some runs so is station 2.

Cause: the closure replaces the fault as the newest observation, and nothing remembers that. Restatements.isOutdated looks
only at the model's last value, and keepBehindClosure keeps only values.

It uses connectors/sources.py.
"""

import time

from rig import until
from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, iso, place, search, verdict

with OneServer() as rig:
    reported, renting = time.time() - 120, True
    feed = Feed(
        lambda: gbfs_file(3600, [place(1), place(2)]),
        lambda: gbfs_file(1, [count(id, 12, reported, renting) for id in (1, 2)]),
    )
    follow_feed(rig)
    rig.start_gateway({"2": {"out_of_service": True}})
    at = {name: place(2)[name] for name in ("lat", "lon")}
    rig.must("PUT", "/v1/sensors/2", {"kind": "bike-dock", "gateway": "g", "reads_per_hour": 30, **at})
    fault = {"id": "1", "out_of_service": True, "taken_at": iso(time.time())}
    assert not rig.must("POST", "/v1/readings", [fault])["refused"]
    until(lambda: search(rig, "kind=bike-dock&gte=5&confidence=1") and rig.contacts, "the read", 60)
    feed.await_rounds(4)
    assert [row["probability"] for row in search(rig, "kind=bike-dock&gte=5&wait_ms=0").values()] == [0, 0]
    renting = CONTROL
    feed.await_rounds(2)
    renting = True
    feed.await_rounds(2)
    rows = search(rig, "kind=bike-dock&gte=5&wait_ms=0")
    print(*rows.values(), sep="\n")
    wrong = [id for id, row in rows.items() if row["label"] == "predicted-match"]
    verdict(wrong, f"docks that match by a count from before their fault: {wrong}")
