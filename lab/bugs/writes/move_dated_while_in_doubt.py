#!/usr/bin/env python3
"""One server's clock steps back by 0.1 s. Docks that are being moved then lose their next push, and stay verified matches against it.

Promises: P108 (an acknowledged push survives), P109 (a different value ends a verification), P66, and
docs/operating/runbooks/wrong-clock.md ("a minority of wrong clocks does no harm").

Steps: three healthy servers with true clocks. While docks are moved one after another, the wall clock of the server that takes those
requests steps back by 0.1 s, as NTP may do. The docks are read, and verify with 9. Half a second later all push 0, with the true time.

Expected, as with --control (no step): every push counts.
Got: the docks that were moved just after the step answer `unchanged`. They stay verified matches, and then predicted ones.
Repeating the pushes does not help.

Cause: Registrations.placing dates a move by ServerClock.middleMillis with no check of isInDoubt, though pushes and reads wait then.
While in doubt, that time includes the suspected suspend, which SuspendWatch puts at 5 s for any step back of 20 ms or more.
ReadingOrder.mayPrecedeMove then drops every push up to that date, and leaves the verification as it is.
"""

import glob
import os
import time

from kit import CONTROL, iso, need, register
from rig import Rig

LIBRARY = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")
READ = [f"r{n}" for n in range(90)]


class Stepped(Rig):
    def set_clock(self, n, seconds):
        with open(self.folder + "/offset.new", "w") as file:
            file.write(f"{seconds:+}\n")
        os.replace(self.folder + "/offset.new", f"{self.folder}/offset{n}")

    def start(self, n, *more):
        self.set_clock(n, 0)
        os.environ.update(
            LD_PRELOAD=LIBRARY,
            FAKETIME_TIMESTAMP_FILE=f"{self.folder}/offset{n}",
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
            NO_FAKE_STAT="1",
        )
        super().start(n, "--directory-partitions", "1", *more)
        del os.environ["LD_PRELOAD"]


def move_beside_step(ids, seconds, **more):
    rig.set_clock(1, 0 if CONTROL else seconds)  # It takes effect within two seconds.
    began = time.time()
    for n, id in enumerate(ids):
        time.sleep(max(0, began + 2 * n / len(ids) - time.time()))
        register(rig, id, lat=51.51, **more)


def rows(ids, query="wait_ms=0"):
    answer = rig.must("GET", "/v1/search?kind=bike-dock&gte=5&" + query)
    need(answer["complete"], answer)
    return {one["id"]: one for one in answer["candidates"] if one["id"] in ids}


def push_all(ids, value, taken):
    return rig.must("POST", "/v1/readings", [{"id": id, "value": value, "taken_at": iso(taken)} for id in ids])


def matches(ids):
    return {id: one for id, one in rows(ids).items() if one["label"].endswith("match")}


with Stepped(3, "400m") as rig:
    rig.start_gateway(dict.fromkeys(READ, 9))
    rig.add_gateway(reads_per_s=1000)
    for id in READ:
        register(rig, id, reads_per_hour=0)
    time.sleep(8)

    move_beside_step(READ, -0.1, gateway="g", reads_per_hour=1)
    verified = [id for id, one in rows(READ, "confidence=1&wait_ms=1000").items() if one["label"] == "verified-match"]
    need(verified, "no dock was read")
    time.sleep(0.5)
    rig.values.update(dict.fromkeys(READ, 0))
    print(f"{len(verified)} docks are verified. All push 0:", push_all(READ, 0, taken := time.time()))
    print("   Still matching:", [(id, one["label"]) for id, one in matches(READ).items()])
    time.sleep(8)
    push_all(READ, 0, taken)
    wrong = matches(READ)
    print("   8 s later, after a repeat:", len(wrong), next(iter(wrong.values()), ""))
    print("Health:", rig.must("GET", "/v1/status")["health"])
    raise SystemExit(1 if wrong else 0)
