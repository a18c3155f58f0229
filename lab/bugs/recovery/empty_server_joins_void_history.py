#!/usr/bin/env python3
"""An empty server joins the history of a void recovery, though most of its seeds serve the real one and dispute it.

Promises: P51 and P84 (docs/operating/grow-and-shrink.md, "Replace a server's disk"; docs/reference/recovery.md, "When
a recovery is void"; a removed server takes no part).

Steps: s4 dies and is removed. While the others are stopped, it boots and is recovered. s1 to s3 start, ignore it and
serve. Then s2 gets a new disk, and starts with its usual seeds, s1 to s4. It tries up to three disks.
Expected: s2 rejoins s1 and s3, as with --control, where s4 is stopped first.
Got: s2 follows s4, and takes part in nothing. It stays a rival once s4 is stopped, so the real cluster is left with two
copies. Any further empty server that has s2 among its seeds can follow it in turn.

Cause: Seeds.allowJoining counts clusters and not histories. The void list of forks continues the real one, and
Forks.isVoid is false without metadata, so Histories.admits gives way to the first frame from s4.

Adapted set-up: the recovery must now be refused. s4 goes on running beside the rest.
"""

import shutil
import time

from common import CONTROL, DOCK, Cluster, verdict, within
from rig import until

with Cluster(4) as rig:
    rig.full_copies()
    rig.must("PATCH", "/v1/settings", {"dead_after_s": 10})
    rig.kill(4)
    rig.servers = [1, 2, 3]
    until(lambda: rig.command("servers", "remove", "s4")[0] == 0, "the removal")
    rig.full_copies()
    rig.must("PUT", "/v1/sensors/a", DOCK)
    time.sleep(2)
    rig.kill(*rig.servers)
    rig.start(4)
    rig.listening(4)
    time.sleep(2)
    code, said = rig.command("servers", "recover", "--lost", "s1,s2,s3", server=4)
    if code != 1 or "harbinger rescue" not in said:
        verdict([f"the recovery from one server of four was not refused: {said}"])
    for n in rig.servers:
        rig.start(n)
    until(lambda: all(rig.rows(n) for n in rig.servers), "the real cluster to serve", 60)

    if CONTROL:
        rig.kill(4)
    for _ in range(3):
        time.sleep(10)
        rig.kill(2)
        shutil.rmtree(rig.folder + "/data2")
        rig.start(2)
        if not within(40, lambda: rig.rows(2)):
            rig.kill(4)
            if not within(30, lambda: rig.rows(2)):
                print(rig.command("status")[1])
                verdict(["s2 has not rejoined s1 and s3, even after s4 was stopped"])
    verdict([])
