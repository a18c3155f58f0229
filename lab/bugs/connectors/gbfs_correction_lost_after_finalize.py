#!/usr/bin/env python3
"""After an upgrade is finalized, a feed cannot correct a station that it reopened before, so an empty one matches.

Promise: P112 (docs/sensors/gbfs.md): "A count that the publisher corrects, or a station that it reopens, takes effect
with the next copy". P116.

Steps: Create a cluster with release 0.3.0, whose bin/harbinger is named by OLD_HARBINGER. Restart it with this release,
and follow a feed with two closed stations. Both reopen with 12 bikes and no new report: that of station 1 is a minute
old, and that of station 2 ten minutes. Finalize. The publisher corrects station 1 to 0 bikes. --control finalizes first.

Got: station 1 stays a predicted match with 12 bikes, which release 0.3.0 corrected. Station 2 stays rejected with
probability 0.

Cause: Restatements.apply takes a later push with no as_of for another source's. But it is the feed's own: every push
from before the upgrade was finalized lacks one, and UnfinalizedCluster has moved its date forward.
"""

import os
import time

import rig as rigs
from sources import CONTROL, Feed, OneServer, count, follow_feed, gbfs_file, place, search, stop, verdict

new, rigs.HARBINGER = rigs.HARBINGER, os.environ["OLD_HARBINGER"]


def finalize():
    if new != os.environ["OLD_HARBINGER"]:
        code, said = rig.command("upgrade", "finalize")
        assert code == 0, said


with OneServer() as rig:
    stop(rig, 1)
    rigs.HARBINGER = new
    rig.start(1, "--threads", "2")
    rig.heal()
    if CONTROL:
        finalize()
    first, second = time.time() - 60, time.time() - 600
    stations = [count(1, 12, first, renting=False), count(2, 12, second, renting=False)]
    feed = Feed(lambda: gbfs_file(3600, [place(1), place(2)]), lambda: gbfs_file(2, stations))
    follow_feed(rig)
    stations[:] = [count(1, 12, first), count(2, 12, second)]
    feed.await_rounds(2)
    assert search(rig)["1"]["label"] == "predicted-match"
    if not CONTROL:
        finalize()
    feed.await_rounds(2)
    stations[0] = count(1, 0, first)
    feed.await_rounds(4)
    labels = {id: row["label"] for id, row in search(rig).items()}
    verdict(
        labels["1"] == "predicted-match" or labels["2"] == "rejected",
        f"the empty station is {labels['1']}, and the one that rents 12 bikes is {labels['2']}",
    )
