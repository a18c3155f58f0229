#!/usr/bin/env python3
"""From seven servers on, a minority of wrong clocks can win for good: pushes are refused, and evidence is dropped or
too young.

Promises: P66 (docs/operating/runbooks/wrong-clock.md: "A server that is over 2 s from the time that most servers
keep goes by theirs"), P126 (a line is refused only if over 5 s ahead of the cluster's clock) and P23.

Steps: seven servers. Three, such as one zone with a bad NTP source, are 120 s behind (needs libfaketime). After 30
s, each server is asked for the age of a pushed reading, and is sent a push with the true time.
Expected: all seven go by the time of the four, as they do with --control, where two are wrong.
Got: some servers keep the wrong time, and log nothing. They refuse true pushes as "over 5 s in the future", which a
sender does not repeat. If one leads the shard, it drops all the shard's dates; otherwise it gives ages that are 120
s too young.

Cause: Witnesses.ask asks four servers at random, and keeps to the same four once they confirm a time.
Agreement.isMost counts only those five, so three wrong clocks are a majority in a cluster of any size, even for a
server whose own clock is right.
How often: 2 of 2 runs. By the draw, at least one server of seven is caught in nine runs of ten.
"""

import datetime
import glob
import os
import sys
import time

from rig import Rig, until

CONTROL = "--control" in sys.argv
WRONG, BEHIND_S = (6, 7) if CONTROL else (5, 6, 7), 120
SEARCH = "/v1/search?kind=bike-dock&gte=1&wait_ms=0&reject_below=0&max_age_s=200"
LIBRARIES = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
if not LIBRARIES:
    print("The set-up failed: it needs libfaketime")
    sys.exit(2)


class SkewedRig(Rig):
    def start(self, n, *more):
        if n in WRONG:
            os.environ.update(
                LD_PRELOAD=LIBRARIES[0],
                FAKETIME=f"-{BEHIND_S}",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
            )
        super().start(n, "--directory-partitions", "2", *more)
        os.environ.pop("LD_PRELOAD", None)


def push(rig, server, sensor, taken):
    at = datetime.datetime.fromtimestamp(taken, datetime.timezone.utc).isoformat(timespec="milliseconds")
    return rig.must("POST", "/v1/readings", [{"id": sensor, "value": 15, "taken_at": at}], server=server)["refused"]


with SkewedRig(7, heap="350m") as rig:
    rig.must(
        "POST",
        "/v1/sensors",
        [{"id": id, "kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": 0.1} for id in ("old", "new")],
    )
    taken = time.time() - 240
    push(rig, 1, "old", taken)
    time.sleep(30)  # Fifteen rounds of comparing clocks.
    broken = False
    for n in rig.servers:
        asked = time.time()
        answer = until(lambda: (a := rig.call("GET", SEARCH, server=n)[1]).get("complete") and a, "a complete answer")
        row = next(row for row in answer["candidates"] if row["id"] == "old")
        refused = push(rig, n, "new", time.time())
        wrong = bool(refused) or (row.get("age_s") is not None and row["age_s"] < asked - taken - 5)
        broken |= wrong
        print(
            f"s{n} ({'wrong' if n in WRONG else 'right'} clock): true age {asked - taken:.0f} s, age_s {row.get('age_s')},"
            f" {row['label']}; a push of now: {refused[0]['detail'] if refused else 'saved'}" + "  <- BROKEN" * wrong
        )
    sys.exit(1 if broken else 0)
