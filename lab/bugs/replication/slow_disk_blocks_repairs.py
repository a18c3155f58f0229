#!/usr/bin/env python3
"""While one voter's disk is slow, a busy shard never replaces a dead server's copy.

Promise: P53 (docs/operating/runbooks/server-down.md: after dead_after_s the others "make new copies among
themselves, if at least three of them are running"). The same check holds up a drain (P59) and the return of a
restarted server.

Steps: six servers, and ten pushes a second to one shard. One follower's fsyncs take 0.5 s (a shim that needs `cc`),
far from the 10 s at which a disk counts as failing. Another follower is killed.
Expected: the sixth server gets the copy soon after dead_after_s.
Got: the shard keeps three current copies for as long as the pushes go on. `status` says "It does so by itself", and
does not name the slow server. Once the pushes stop, the repair takes 3 s. With --control no disk is slow.

Cause: MembershipChanges.replaceVoters wants every next voter to be Followers.isCaughtUp. Followers.sent moves
commitIndexWhenSent up at each resend, every 0.4 s, so an acknowledgement that takes longer is always behind it. That
voter is not silent either, so MembershipChanges.tidy never drops it.
How often: 2 of 2 runs.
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


with SlowRig(6, heap="400m") as rig:
    rig.must("PATCH", "/v1/settings", {"dead_after_s": 10})
    rig.must(
        "POST",
        "/v1/sensors",
        [{"id": f"d{i}", "kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": i / 1000} for i in range(20)],
    )
    time.sleep(5)
    rig.heal()
    shard = docks(rig, 1)
    leader = int(shard["leader"][1:])
    slow, dead = [int(name[1:]) for name in shard["members"] if name != shard["leader"]][-2:]
    print(f"Before: {shard}. Slow: s{slow}. Dead: s{dead}")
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
    rig.kill(dead)

    def rebuilt():
        members = docks(rig, leader).get("members", [])
        return len(members) == 5 and f"s{dead}" not in members

    began = time.time()
    while time.time() - began < 110:
        if rebuilt():
            print(f"Held: rebuilt {time.time() - began:.0f} s after the death")
            sys.exit(0)
        time.sleep(1)
    print(
        f"BROKEN: 110 s after the death, with dead_after_s=10 and {sum(saved)} of {len(saved)} pushes saved:",
        docks(rig, leader),
    )
    print(rig.command("status", server=leader)[1])
    quiet.set()
    began = time.time()
    until(rebuilt, "the repair once the pushes have stopped", 40)
    print(f"With the pushes stopped, and the disk as slow as before, it was rebuilt in {time.time() - began:.0f} s")
    sys.exit(1)
