#!/usr/bin/env python3
"""After `upgrade finalize` has failed, `status` says that nothing was finalized, and a restart of one server then
finalizes it.

Promises: P116, P139 and P55 (docs/operating/upgrade.md: before you finalize you can go back; the first line of
`status` shows the version). That page warns of an "interrupted" command, but neither the error nor `status` says
that this one changed anything.

Steps: upgrade three servers from 0.2.0 (OLD_HARBINGER). The disk of s3 stalls for a minute (a shim that needs `cc`),
so `upgrade finalize` exits with 1, "see status". Once the cluster is healthy, restart s2.
Expected: the version stays, or `status` has said that the way back is closed. With --control there is no finalize.
Got: "healthy ... cluster version 7", and "To turn it on, with no way back: harbinger upgrade finalize". After the
restart it is 8.

Cause: Upgrade.switchTo has each server write the version to its folder, and no report carries a version that is only
prepared.
How often: 2 of 2 runs. In a third, with a shorter stall, the version rose by itself just after the command had failed.
"""

import os
import subprocess
import time

from common import CONTROL, NEW, OldCluster, give_up, use_build, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (access("stall", F_OK) == 0) usleep(20000); }
int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }
"""

with OldCluster(3) as rig:
    shim = rig.folder + "/stall.so"
    if subprocess.run(f"cc -shared -fPIC -x c -o {shim} -", shell=True, input=SHIM, text=True).returncode:
        give_up("it needs a C compiler")
    rig.kill(*rig.servers)
    use_build(NEW)
    rig.start(1)
    rig.start(2)
    os.environ["LD_PRELOAD"] = shim
    rig.start(3)
    del os.environ["LD_PRELOAD"]
    first = rig.heal()["cluster_version"]

    if not CONTROL:
        rig.write("stall", "")
        print("`upgrade finalize`:", *rig.command("upgrade", "finalize"))
        time.sleep(12)  # So that no call of that command is still waiting.
        os.remove(rig.folder + "/stall")
    time.sleep(5)
    before = rig.heal()
    print(rig.run("status"))
    rig.kill(2)
    rig.start(2)
    rig.heal()
    time.sleep(3)
    after = rig.heal()["cluster_version"]
    silent = before["cluster_version"] == first and not before["problems"] and not before["warnings"]
    verdict([f"a mere restart took the cluster from version {first} to {after}"] * (silent and after != first))
