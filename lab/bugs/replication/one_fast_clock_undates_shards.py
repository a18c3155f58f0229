#!/usr/bin/env python3
"""After a power cut, one machine of three with a clock that is ahead costs whole shards all their evidence.

Promise: P66 (docs/operating/runbooks/wrong-clock.md: "A server that is over 2 s from the time that most servers keep
goes by theirs, so one wrong clock does no harm"; "What can be lost: no stored data").

Steps: three servers, and a pushed reading in each of four shards. The power is cut. s1 boots with the true time, s2
an hour ahead (needs libfaketime), and s3 a few seconds later with the true time. No clock is ever set back. It tries
up to six cuts.
Expected: two of three keep the true time before any group can start, so every sensor keeps its evidence. --control
has no wrong clock.
Got: every sensor of some shards is `unchecked` with `no-model` and no probability. One that only pushes stays so
until its next push, and all others must be read again.

Cause: while only s1 and s2 run, Agreement.choose takes the later time. ServerClock.look asks again only every 2 s,
and the shards elect leaders within a second of s3's start. Such a leader's DateWatch.findsWrongDates notes the
unconfirmed time as the one that dated its inherited readings, sees it go back at the next round, and undates the
shard, though nothing was dated by that clock.
How often: 2 of 2 runs, or 2 of 5 cuts.
"""

import datetime
import glob
import os
import sys
import time

from rig import Rig, until

CONTROL = "--control" in sys.argv
KINDS = ("bike-dock", "parking-bay", "air-monitor", "river-gauge")
LIBRARIES = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
if not LIBRARIES:
    print("The set-up failed: it needs libfaketime")
    sys.exit(2)


def start_with_clock(rig, n, ahead_s):
    os.environ.update(
        LD_PRELOAD=LIBRARIES[0],
        FAKETIME=f"+{ahead_s}",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )
    rig.start(n)
    del os.environ["LD_PRELOAD"]


def row_of(rig, kind):
    path = f"/v1/search?kind={kind}&gte=0&wait_ms=0&reject_below=0"
    return until(lambda: (a := rig.call("GET", path)[1]).get("complete") and a, "a complete answer")["candidates"][0]


with Rig(3, heap="400m") as rig:
    rig.must(
        "POST",
        "/v1/sensors",
        [{"id": kind, "kind": kind, "reads_per_hour": 0, "lat": 51.5, "lon": 0.1} for kind in KINDS],
    )
    now = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    rig.must("POST", "/v1/readings", [{"id": kind, "value": 1, "taken_at": now} for kind in KINDS])
    print("Before:", row_of(rig, KINDS[0]))
    end = time.time() + 150
    for cut in range(1, 7):
        rig.kill(*rig.servers)
        for n in rig.servers:
            for name in ("clock", "map.held"):  # They name the machine's boot, so a reboot makes them void.
                if os.path.exists(path := f"{rig.folder}/data{n}/{name}"):
                    os.remove(path)
        rig.start(1)
        start_with_clock(rig, 2, 0 if CONTROL else 3600)
        for n in (1, 2):
            until(lambda: rig.call("GET", "/readyz", server=n)[0], f"s{n} to listen")
        rig.start(3)
        rig.heal()
        time.sleep(7)
        undated = [row for kind in KINDS if (row := row_of(rig, kind)).get("age_s") is None]
        print(f"Power cut {cut}: {len(undated)} of 4 shards have lost their evidence")
        if undated:
            time.sleep(10)
            if (row := row_of(rig, undated[0]["id"])).get("age_s") is None:
                print("BROKEN:", row)
                sys.exit(1)
        if time.time() > end:
            break
    print("Held")
