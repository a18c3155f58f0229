#!/usr/bin/env python3
"""The feed's gateway gives an older count a new date, so it replaces a newer count, and an empty station matches.

Promise: P112 (docs/sensors/gbfs.md): "A count is dated by its station's last_reported ... So fetching old data does
not make it fresh." Also P125 (a push never replaces a later reading), P23 and P20.

Steps: A station reported 12 bikes 280 s ago, and reports 0 now. The next copy of the file has a current last_updated
but the earlier report, as from a backend or a replica that lags. --control leaves that copy out.

Expected: the station stays at 0. Got: 12 bikes, dated 1 ms after the 0, with an `age_s` that is 280 s too young. It
is a predicted match under max_age_s=120.

Cause: StationReadings.dateOf redates any changed statement that is within FEED_LAG_MILLIS of the last. That is meant
for a correction with the same last_reported, but it also takes one whose last_reported has gone back.

Showed: 2 of 2 runs.
"""

import time

from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, place, search, verdict

with OneServer() as rig:
    now = int(time.time())
    older, newer = count(1, 12, now - 280), count(1, 0, now - 1)
    station = [older]
    feed = Feed(lambda: gbfs_file(3600, [place(1)]), lambda: gbfs_file(2, station))
    follow_feed(rig)

    def row():
        return search(rig, "kind=bike-dock&gte=5&reject_below=0&max_age_s=120")["1"]

    station[0] = newer
    feed.await_rounds(1)
    before = row()
    print("After the newer report:", before)
    assert before["reading"]["value"] == 0
    if not CONTROL:
        station[0] = older  # A backend that lags answers, and stamps last_updated as it does.
    feed.await_rounds(1)
    after = row()
    print("Then:                  ", after)
    verdict(
        after["reading"]["value"] != 0,
        f"the reading is {after['reading']['value']} bikes, {after['label']}, with age_s "
        f"{after.get('age_s')}; the report of 12 bikes is {time.time() - older['last_reported']:.0f} s old",
    )
