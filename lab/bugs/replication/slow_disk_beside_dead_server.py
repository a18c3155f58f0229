#!/usr/bin/env python3
"""When a server dies while another's disk is slow, groups go without a leader for half a minute or more.

Promise: docs/operating/copies-and-zones.md (three servers survive the loss of one by themselves). No page gives a
time for that beside a slow disk, so the limit is the script's own.

Steps: three servers. The fsyncs of s2 take 1.5 s (a shim that needs `cc`; FSYNC_MS), far from the 10 s at which a disk
counts as failing. s3 is killed.
Expected: s1 and s2 elect leaders after a few fsyncs (the script allows 40 s).
Got: some groups stay without one. `status` does not name the slow disk. With --control no disk is slow.

Cause: not traced. Groups lose their leaders in a second wave, 12 to 17 s after the death, and the slow server ends up
leading many, which suggests that leaders hand over to it. Each election waits for several of its fsyncs. 0.3.0 has both
waves too, but settles in about 30 s. Syncing a mark for each block of the log may be what has made them longer.
"""

import os
import subprocess
import sys
import time

from rig import Rig

CONTROL = "--control" in sys.argv
FSYNC_MS = int(os.environ.get("FSYNC_MS", 1500))
SHIM = (
    r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void linger(void) { if (access(getenv("SLOW_WHILE"), F_OK) == 0) usleep(%d * 1000); }
int fsync(int fd) { linger(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { linger(); return syscall(SYS_fdatasync, fd); }
"""
    % FSYNC_MS
)


class SlowRig(Rig):
    """A server's fsyncs are slow while the file slowN exists."""

    def start(self, n, *more):
        shim = self.folder + "/slow.so"
        if (
            not os.path.exists(shim)
            and subprocess.run(f"cc -shared -fPIC -x c -o {shim} -", shell=True, input=SHIM, text=True).returncode
        ):
            print("The set-up failed: it needs a C compiler")
            raise SystemExit(2)
        os.environ.update(LD_PRELOAD=shim, SLOW_WHILE=f"{self.folder}/slow{n}")
        super().start(n, *more)
        del os.environ["LD_PRELOAD"]


DOCKS = [{"id": f"d{i}", "kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": i / 1000} for i in range(100)]
SEARCH = "/v1/search?gte=0&mode=reliable&wait_ms=0&kind="
KINDS = ["bike-dock", "parking-bay", "air-monitor", "river-gauge"]

with SlowRig(3, heap="300m") as rig:
    rig.must("POST", "/v1/sensors", DOCKS)
    rig.heal()
    if not CONTROL:
        open(f"{rig.folder}/slow2", "w").close()
    time.sleep(3)
    rig.kill(3)
    began, good, before = time.time(), 0, None
    while time.time() - began < 40 and good < 5:
        leaderless = sum(not group["leader"] for group in rig.must("GET", "/v1/status")["groups"])
        partial = [kind for kind in KINDS if not rig.call("GET", SEARCH + kind)[1].get("complete")]
        if (leaderless, partial) != before:
            print(f"{time.time() - began:3.0f} s: {leaderless} groups have no leader; incomplete: {partial}")
        before, good = (leaderless, partial), 0 if leaderless or partial else good + 1
        time.sleep(1)
    print("Held" if good else "BROKEN: " + rig.command("status")[1])
    sys.exit(0 if good else 1)
