#!/usr/bin/env python3
"""An unchanged copy of a feed undoes a dock's own "out of service" from the second of the station's last report.

Promise: P125, P25. docs/reference/pushes.md: "`as_of` never takes back a read, or a later push that had none", and if either
of two may be the later, "the sensor is `unchecked`".

Steps: A station of a GBFS feed reported 12 bikes. The dock itself pushes "out of service", with no as_of, dated 0.8 s after
that last_reported. The feed goes on stating the same count. With --control the fault is 1.8 s after the report.

Got: the fault is acknowledged, and after the next copy the dock is a predicted match.

Cause: Restatements.apply spares another source's push only if that is surely later. If it lies in the line's own second,
the line replaces it as a correction.

It uses connectors/sources.py.
"""

import time

from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, iso, place, search, verdict

with OneServer() as rig:
    reported = int(time.time()) - 5
    feed = Feed(lambda: gbfs_file(3600, [place(1)]), lambda: gbfs_file(1, [count(1, 12, reported)]))
    follow_feed(rig)
    fault = {"id": "1", "out_of_service": True, "taken_at": iso(reported + 0.8 + CONTROL)}
    assert rig.must("POST", "/v1/readings", [fault])["created"] == 1
    feed.await_rounds(3)
    row = search(rig)["1"]
    verdict(row["label"] == "predicted-match", f"the broken dock is {row}")
