#!/usr/bin/env python3
"""A count that a feed corrects is learnt as a jump in no time, so an empty station is expected to hold many bikes.

Promise: docs/reference/pushes.md, "Corrections": the line "replaces that push". P112, and P120: an estimate gives a 90%
interval.

Steps: Two stations that reported a minute ago have 18 and 0 bikes. With no new report, the publisher corrects that to
0 and 18. With --control the first counts are the right ones.

Expected: as in the control, the empty station is rejected for 5 bikes or more, and the full one is a predicted match.
Got: both are unchecked, with intervals that span the whole station. A feed's station cannot be read, so that lasts until
it reports again.

Cause: Restatements.replace forgets the replaced push only for the order of readings. The forecaster still has it, and
takes the correction for a change that took no time.
"""

import time

from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, place, search, verdict

with OneServer() as rig:
    reported = time.time() - 60
    right = [count(1, 0, reported), count(900, 18, reported)]
    stations = list(right) if CONTROL else [count(1, 18, reported), count(900, 0, reported)]
    feed = Feed(lambda: gbfs_file(3600, [place(1), place(900)]), lambda: gbfs_file(2, stations))
    follow_feed(rig)
    stations[:] = right
    feed.await_rounds(8)
    labels = {id: row["label"] for id, row in search(rig).items()}
    for id in labels:
        print(rig.must("GET", f"/v1/sensors/{id}/estimate?gte=5"))
    verdict(
        labels != {"1": "rejected", "900": "predicted-match"},
        f"the empty station is {labels['1']}, and the one with 18 bikes is {labels['900']}",
    )
