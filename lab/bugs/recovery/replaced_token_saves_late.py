#!/usr/bin/env python3
"""Writes under a replaced token are saved, and some get a 200, after `replace-token` has ended.

Promise: P82 (docs/reference/limits.md: "The token is checked again when the write commits, so the old one saves
nothing more").

Steps: five servers with metadata_replicas=3. The disks of the two that do not hold the map stall for some seconds (a
shim that needs `cc`). The old token sends 64 removals, and the token is replaced. 1.5 s after that a search lists
the sensors. The disks go on.
Expected: every sensor that this complete answer listed stays.
Got: about 30 of them are removed, some with a 200 over 2 s after "The new token is in force".

Cause: MetadataAdmin.setOperatorTokenHash gives up its fence after 5 s, does not say so, and never tries it again.
How often: 2 of 2 runs. With --control one disk stalls.
"""

import concurrent.futures
import os
import pathlib
import subprocess
import threading
import time

from common import CONTROL, DOCK, Cluster, give_up, verdict
from rig import until

IDS = [f"d{i}" for i in range(64)]
SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (access(getenv("HANG_WHILE"), F_OK) == 0) usleep(20000); }
int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }
"""


class Stalling(Cluster):
    """A server's fsyncs wait while the file stallN exists."""

    def start(self, n, *more):
        shim = self.folder + "/stall.so"
        if (
            not os.path.exists(shim)
            and subprocess.run(f"cc -shared -fPIC -x c -o {shim} -", shell=True, input=SHIM, text=True).returncode
        ):
            give_up("it needs a C compiler")
        os.environ.update(LD_PRELOAD=shim, HANG_WHILE=f"{self.folder}/stall{n}")
        super().start(n, *more)
        del os.environ["LD_PRELOAD"]


with Stalling(5) as rig:

    def placed():
        groups = [group for group in rig.heal()["groups"] if group["holds"] in ("map", "directory")]
        return all(len(group["members"]) == 3 for group in groups) and groups

    rig.must("PATCH", "/v1/settings", {"metadata_replicas": 3})
    holders = next(group["members"] for group in until(placed, "three copies") if group["holds"] == "map")
    stalled = [n for n in rig.servers if f"s{n}" not in holders][: 1 if CONTROL else 2]
    server = int(holders[0][1:])
    old = {"Authorization": "Bearer " + rig.token}
    rig.must("POST", "/v1/sensors", [{"id": id, **DOCK} for id in [*IDS, "kept"]])

    def remove(id):
        return id, rig.call("DELETE", "/v1/sensors/" + id, server=server, headers=old)[0], time.time()

    def end_stall():
        for n in stalled:
            pathlib.Path(rig.folder, f"stall{n}").unlink(missing_ok=True)

    for n in stalled:
        rig.write(f"stall{n}", "")
    longest_stall = threading.Timer(25, end_stall)  # The command may rightly wait for the disks.
    longest_stall.daemon = True
    longest_stall.start()
    with concurrent.futures.ThreadPoolExecutor(len(IDS)) as pool:
        removals = pool.map(remove, IDS)
        time.sleep(1)
        code, said = rig.command("replace-token", "--out", "new.token", server=server)
        print(said)
        if code:  # It claims nothing. With one stalled disk it must succeed.
            end_stall()
            give_up(said) if CONTROL else verdict([])
        replaced = time.time()
        rig.token = rig.read("new.token")
        time.sleep(1.5)
        before = until(lambda: rig.rows(server), "a complete answer", 20)
        end_stall()
        replies = list(removals)
    rig.heal()
    time.sleep(15)
    late = set(before) - set(until(lambda: rig.rows(server), "a complete answer"))
    print(
        "Their statuses, and seconds after the replacement:",
        [(status, round(at - replaced, 1)) for id, status, at in replies if id in late],
    )
    verdict([f"the old token removed {len(late)} sensors after `replace-token` had ended"] * bool(late))
