#!/usr/bin/env python3
"""With every clock true again, an empty dock is a verified match after its acknowledged push of 0.

Promises: P109 (a different value ends a verification), P108, P66, and docs/operating/runbooks/wrong-clock.md ("a minority of
wrong clocks does no harm"; "a server follows ... after 15 minutes or a restart if it was ahead"). At no moment is more than one
of the three clocks wrong, and none is wrong during the read or the push.

Steps: s2 starts with a clock that is 1.5 s ahead, which is then put right, as NTP does after a boot. Later s3 restarts in the same
way. 15 s after that, a dock is read. It measures 9, and its reply takes 0.4 s. Meanwhile it empties and pushes 0, with the true time.
Other docks are moved, and push half a second later.

Expected, as with --control (no clock is ever wrong): the first docks are unchecked or rejected, and the moved ones show their push.
No server can tell whether the clocks were wrong before their step or after it, so a moved dock's push may instead be refused for the
move. The next must then be shown.
Got: verified matches with 9, and then predicted ones, also after a repeat of the push. The moved docks' pushes are acknowledged and lost.

Cause: SteadyClock takes back an error of under 2 s at only 1 ms a second, so each server keeps it for 25 minutes, and the errors
add up to a majority. Offsets compares the servers' own times, and Agreement.aheadOfWallsMillis gives 0 under 2 s, though every wall
clock shows the error. ReadingOrder.compare allows 2 s only to a push that arrives after the answer (skewMayHideLaterPush). If the
push arrives first, the answer is dated after it and counts as surely later. The move is dated by the same wrong middle.
"""

import glob
import os
import time

from kit import CONTROL, cause_read, need, push, register, row, start_slow_gateway
from rig import Rig

LIBRARY = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")
AHEAD = 0 if CONTROL else 1.5
READ, MOVED = [f"read{n}" for n in range(3)], [f"moved{n}" for n in range(3)]


class Stepped(Rig):
    def set_clock(self, n, seconds):
        with open(self.folder + "/offset.new", "w") as file:
            file.write(f"{seconds:+}\n")
        os.replace(self.folder + "/offset.new", f"{self.folder}/offset{n}")

    def start(self, n, *more):
        if not os.path.exists(f"{self.folder}/offset{n}"):
            self.set_clock(n, AHEAD if n == 2 else 0)
        os.environ.update(
            LD_PRELOAD=LIBRARY,
            FAKETIME_TIMESTAMP_FILE=f"{self.folder}/offset{n}",
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
            NO_FAKE_STAT="1",
        )
        super().start(n, "--directory-partitions", "2", *more)
        del os.environ["LD_PRELOAD"]


with Stepped(3, "400m") as rig:
    start_slow_gateway(rig, dict.fromkeys(READ, 9))
    rig.set_clock(2, 0)
    time.sleep(4)
    rig.kill(3)
    rig.set_clock(3, AHEAD)
    rig.start(3)
    time.sleep(3)
    rig.heal()
    rig.set_clock(3, 0)
    time.sleep(15)
    wrong, taken = [], {}
    for id in READ:
        rig.up[id] = 0.4
        register(rig, id, gateway="g", reads_per_hour=1)
        cause_read(rig, id)
        time.sleep(0.1)
        rig.values[id], taken[id] = 0, time.time()
        reply = push(rig, id, 0, taken[id])
        time.sleep(1)
        print(id, f"pushed 0, {taken[id] - rig.measured[id]:.2f} s after it measured 9:", reply, after := row(rig, id))
        wrong += [id] * after["label"].endswith("match")
    for id in MOVED:
        register(rig, id, reads_per_hour=0)
        register(rig, id, lat=51.51, reads_per_hour=0)
        time.sleep(0.5)
        print(id, "pushed 12:", reply := push(rig, id, 12), after := row(rig, id))
        if not CONTROL and any("last move" in line["detail"] for line in reply["refused"]):
            time.sleep(AHEAD)
            print(id, "pushed 12 anew:", push(rig, id, 12), after := row(rig, id))
        wrong += [id] * (after.get("probability") is None)
    time.sleep(6)
    for id in READ:
        push(rig, id, 0, taken[id])
        print("Later, after a repeat:", row(rig, id))
    print("Health:", rig.must("GET", "/v1/status")["health"], "Wrong:", wrong)
    raise SystemExit(1 if wrong else 0)
