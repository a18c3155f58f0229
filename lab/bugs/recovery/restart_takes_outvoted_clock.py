#!/usr/bin/env python3
"""One fast clock of three wins after a restart beside a dead server: pushes are acknowledged and dropped, and an empty dock matches.

Promises: P66 (docs/operating/runbooks/wrong-clock.md: "a minority of wrong clocks does no harm", and with no majority "all the
servers go by the latest"), P108, P109 and P22.

Steps: s3's clock is 120 s ahead, and it rightly goes by the others' time. s2 dies. Later s1, whose clock is true, restarts.
A sensor of each kind is read, and 3 s later pushes that it is empty. Then s2 returns.

Expected, as with --control, where s1 does not restart: both servers keep the true time, and the pushes count.
Got: the two swap times. s1 goes by s3's clock while s3 goes by s1's, for as long as s2 is away. In the shards that s1 leads, reads
are dated 120 s ahead, and the pushes of the next two minutes are dropped. Those shards lose all their evidence when s2 returns.

Cause: ServerClock.times tells only a server's own time, and sets `confirmed` only if it goes by that. So s3 cannot tell s1 that
s1's time is the confirmed one, and Agreement.choose on s1 falls back to the latest, which s3 itself has rejected.
"""

import glob
import os
import time

from common import CONTROL, DOCK, Cluster, give_up, stamp, verdict
from rig import until

KINDS = ("bike-dock", "parking-bay", "air-monitor", "river-gauge")
WRONG, OFFSET = (3,), "+120"
LIBRARIES = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or give_up("it needs libfaketime")


class Skewed(Cluster):
    def start(self, n, *more):
        if n in WRONG:
            os.environ.update(
                LD_PRELOAD=LIBRARIES[0],
                FAKETIME=OFFSET,
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
            )
        super().start(n, "--directory-partitions", "2", *more)
        os.environ.pop("LD_PRELOAD", None)


def row(kind, more="&wait_ms=0"):
    return until(lambda: rig.rows(1, f"/v1/search?kind={kind}&gte=1&reject_below=0{more}"), "an answer")[kind]


def leaders_now():
    return {group["holds"]: group.get("leader") for group in rig.status()["groups"] if group["holds"] in KINDS}


with Skewed(3) as rig:
    rig.full_copies()
    rig.start_gateway({kind: 1 if kind == "parking-bay" else 9 for kind in KINDS})
    time.sleep(5)
    rig.kill(2)
    time.sleep(15)
    if not CONTROL:
        rig.kill(1)
        rig.start(1)
        until(lambda: rig.call("GET", "/readyz")[0] == 200, "s1")
    time.sleep(12)
    leaders = until(lambda: (led := leaders_now()) and "s1" in led.values() and led, "s1 to lead a shard", 120)
    rig.must(
        "POST",
        "/v1/sensors",
        [{**DOCK, "id": kind, "kind": kind, "gateway": "g", "reads_per_hour": 30} for kind in KINDS],
    )
    for n in 1, 3:
        print(
            f"At {stamp()}, s{n} says",
            rig.must("GET", "/v1/search?kind=bike-dock&gte=1&mode=count", server=n)["sent_at"],
        )
    faults = []
    for kind in KINDS:
        until(lambda: row(kind, "&confidence=1")["label"] == "verified-match", "a read")
        time.sleep(3)
        rig.values[kind] = 0
        rig.push(kind, 0)
        after = row(kind)
        print(f"Led by {leaders[kind]}:", after)
        if after["label"] != "unchecked":
            faults.append(f"{kind} is a {after['label']} after its push of 0 was acknowledged")
    rig.start(2)
    rig.heal()
    time.sleep(5)
    print("With s2 back:", [(kind, (r := row(kind))["reading"]["value"], r.get("probability")) for kind in KINDS])
    verdict(faults)
