#!/usr/bin/env python3
"""Going back to 0.3.0 for a while makes a cluster forget its recovery from a server that missed `upgrade finalize`.

Promises: P84, P61 and P116 (going back loses nothing). The known issues excuse only a recovery that 0.3.0 itself ran.

Steps: three servers are upgraded from 0.3.0 (OLD_HARBINGER), and s3 is dead when that is finalized. s1 and s2 are lost,
and this release recovers from s3, which is at version 8. s3 goes back to 0.3.0, s2 is replaced by an empty server, the
metadata changes enough to take a snapshot, and both are upgraded again. Then s1 boots on its folder, and a new s4 is started with the usual
seeds, while the recovered servers are paused for a few seconds.
Expected: s1 sets its data aside, as with --control, whose restarts all use this release.

Cause: the recovery's record is only in `ServerFile.unnamed_recoveries`, which 0.3.0 drops when it rewrites that file,
and in one log entry, which the next snapshot covers.
"""

import glob
import os
import shutil
import time

from common import CONTROL, DOCK, NEW, OldCluster, give_up, use_build, verdict, within
from rig import until

with OldCluster(3) as rig:

    def restart(n):
        rig.kill(n)
        rig.start(n)
        until(lambda: rig.call("PUT", "/v1/sensors/up", DOCK, server=n, timeout=10)[0] == 200, f"s{n} to serve")

    use_build(NEW)
    for n in rig.servers:
        restart(n)
    rig.heal()
    rig.kill(3)
    time.sleep(30)
    until(lambda: rig.command("upgrade", "finalize")[0] == 0, "finalizing")
    time.sleep(5)
    rig.kill(1, 2)
    rig.start(3)
    rig.listening(3)
    time.sleep(3)
    rig.run("servers", "recover", "--lost", "s1,s2", "--old-cluster-stopped", server=3)
    rig.token = rig.read("recovered.token")
    until(lambda: all(group["members"] == ["s3"] for group in rig.status(3)["groups"]), "the groups to settle", 30)
    time.sleep(3)

    use_build(NEW if CONTROL else os.path.abspath(os.environ["OLD_HARBINGER"]))
    rig.kill(3)
    shutil.rmtree(rig.folder + "/data2")
    rig.start(3)
    rig.start(2)
    rig.listening(2, 3)
    if not within(10, lambda: rig.call("PUT", "/v1/sensors/up", DOCK, server=3, timeout=10)[0] == 200):
        print(*rig.command("servers", "recover", server=3))
    until(lambda: (g := rig.status(3).get("groups")) and all(one["copies"] >= 2 for one in g), "second copies", 60)
    for turn in range(1, 30):  # Stands for a long stay, in which the metadata takes a snapshot.
        if all(glob.glob(f"{rig.folder}/data{n}/snapshot-1-*") for n in (2, 3)):
            break
        rig.must(
            "POST",
            "/v1/gateways",
            [{"id": f"gateway-{i:040}", "paused": turn % 2 == 0} for i in range(5_000)],
            server=3,
        )
    else:
        give_up("no snapshot")
    time.sleep(3)
    rig.must("PUT", "/v1/sensors/after", DOCK, server=3)
    use_build(NEW)
    for n in 3, 2:
        restart(n)

    faults = []
    rig.start(1)
    rig.listening(1)
    if not within(20, lambda: glob.glob(rig.folder + "/data1/written-off-*")):
        faults.append(f"s1 has not set its data aside: {rig.status(3).get('problems', [])[:1]}")
    for n in 2, 3:
        rig.signal(n, "STOP")
    rig.start(4)
    rig.listening(4)
    time.sleep(2)
    for n in 2, 3:
        rig.signal(n, "CONT")
    time.sleep(10)
    if not within(25, lambda: rig.call("PUT", "/v1/sensors/last", DOCK, server=3, timeout=10)[0] == 200):
        faults.append("with s4 added, s3 takes no write")
    for n in 1, 2, 3, 4:
        rows = rig.rows(n)
        print(f"s{n}:", rows and sorted(rows))
        if rows is not None and "after" not in rows:
            faults.append(f"a complete answer of s{n} lacks an acknowledged sensor")
    verdict(faults)
