#!/usr/bin/env python3
"""While one voter's disk is slow, the drain of another server does not end as long as a shard takes pushes.

Promise: P59 (docs/operating/grow-and-shrink.md: a drain ends in `drained`).

Steps: four servers, and ten pushes a second to one shard. One follower's fsyncs take 0.5 s (a shim that needs `cc`).
Drain another.
Expected: the shard leaves that server in seconds, as with --control, in which no disk is slow.
Got: it is still there after 80 s, and `status` does not name the slow server. Once the pushes stop, it leaves in 4 s.

Cause: probably that of the repair which such a disk holds up. MembershipChanges.replaceVoters wants every next voter
caught up, and Followers.sent keeps moving the mark.
How often: 4 of 5 runs.
"""

import datetime
import os
import subprocess
import sys
import threading
import time

from rig import Rig, until

CONTROL = "--control" in sys.argv
FSYNC_MS = int(os.environ.get("FSYNC_MS", 500))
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


def docks(rig, server):
    groups = rig.call("GET", "/v1/status", server=server)[1].get("groups", [])
    return next((group for group in groups if group["holds"] == "bike-dock"), {})


with SlowRig(4, heap="300m") as rig:
    rig.must(
        "POST",
        "/v1/sensors",
        [{"id": f"d{i}", "kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": i / 1000} for i in range(20)],
    )
    time.sleep(5)
    rig.heal()
    shard = docks(rig, 1)
    leader = int(shard["leader"][1:])
    slow, leaving = [int(name[1:]) for name in shard["members"] if name != shard["leader"]][-2:]
    print(f"Before: {shard}. Slow: s{slow}. Draining: s{leaving}")
    saved, quiet = [], threading.Event()

    def push(sensor):
        while not quiet.wait(0.1):
            now = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
            saved.append(
                rig.call("POST", "/v1/readings", [{"id": sensor, "value": 5, "taken_at": now}], server=leader)[0] == 200
            )

    threading.Thread(target=push, args=("d0",), daemon=True).start()
    if not CONTROL:
        open(f"{rig.folder}/slow{slow}", "w").close()
    time.sleep(3)
    rig.must("PATCH", f"/v1/servers/s{leaving}", {"draining": True})

    def drained():
        members = docks(rig, leader).get("members", [])
        return len(members) == 3 and f"s{leaving}" not in members

    began = time.time()
    while time.time() - began < 80:
        if drained():
            print(f"Held: drained {time.time() - began:.0f} s into the drain")
            sys.exit(0)
        time.sleep(1)
    print(f"BROKEN: 80 s into the drain, with {sum(saved)} of {len(saved)} pushes saved:", docks(rig, leader))
    print(rig.command("status", server=leader)[1])
    quiet.set()
    began = time.time()
    until(drained, "the drain once the pushes have stopped", 40)
    print(f"With the pushes stopped, and the disk as slow as before, it was drained in {time.time() - began:.0f} s")
    sys.exit(1)
