#!/usr/bin/env python3
"""Until an upgrade is finalized, the bridge gives a held-up ChirpStack uplink a new date, so a flood is rejected.

Promise: P125 and P109: a push never replaces a later reading, and keeps its time. P116: upgrades go on while serving.

Steps: Create a cluster with release 0.3.0, whose bin/harbinger is named by OLD_HARBINGER. Restart it with this release.
A weir sends 2.5 m in frame 11. Then its frame 10 arrives, with 0.3 m, from a radio gateway that has held it for two
minutes. All clocks are true. --control finalizes the upgrade first.

Got: the weir is rejected for 1.5 m or more. Its reading is 0.3 m, dated 1 ms after the 2.5 m.

Cause: The late uplink has its nsTime as as_of. The servers refuse that, and UnfinalizedCluster.withoutAsOf takes it for
a feed's correction, which it dates just after what it "replaces". Release 0.3.0 did that only for feeds.
"""

import os
import time

import rig as rigs
from rig import until
from sources import (
    CONTROL,
    OneServer,
    Publisher,
    await_ready,
    iso,
    register,
    search,
    start_bridge,
    start_broker,
    stop,
    values,
    verdict,
    within,
)


def uplink(frame, level, held):
    now = time.time()
    return "application/1/device/weir/event/up", {
        "time": iso(now - held),
        "deviceInfo": {"devEui": "weir"},
        "fCnt": frame,
        "fPort": 1,
        "object": {"level": level},
        "rxInfo": [{"gwTime": iso(now - held), "nsTime": iso(now)}],
    }


new, rigs.HARBINGER = rigs.HARBINGER, os.environ["OLD_HARBINGER"]
with OneServer() as rig:
    register(rig, ["weir"], "river-gauge")
    stop(rig, 1)
    rigs.HARBINGER = new
    rig.start(1, "--threads", "2")
    rig.heal()
    if CONTROL:
        code, said = rig.command("upgrade", "finalize")
        assert code == 0, said
    start_broker(rig)
    start_bridge(rig, "--format", "chirpstack", "--value-path", "/level")
    await_ready(rig, "bridge")
    publisher = Publisher()
    publisher.publish([uplink(11, 2.5, 0)])
    until(lambda: values(rig, "river-gauge")["weir"], "the first reading")
    publisher.publish([uplink(10, 0.3, 120)])
    undone = within(8, lambda: values(rig, "river-gauge")["weir"] == 0.3)
    print(rig.must("GET", "/v1/sensors/weir").get("reading"))
    verdict(undone, f"the weir, whose latest level is 2.5 m, is {search(rig, 'kind=river-gauge&gte=1.5')['weir']}")
