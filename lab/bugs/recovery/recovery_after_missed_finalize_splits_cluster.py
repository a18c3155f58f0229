#!/usr/bin/env python3
"""One recovery from a server that was away during `upgrade finalize` leaves two histories, and adding a server then
stops the recovered cluster.

Promise: P84 and P61. docs/operating/runbooks/no-leader.md calls a returning lost server harmless, and says
that two histories take a second recovery, a replaced token, a removed server or an old copy. None is involved.

Steps: three servers are upgraded from 0.3.0 (OLD_HARBINGER). s3 is dead when the upgrade is finalized, as the manual
allows. s1 and s2 are lost, and the operator recovers from s3 as the runbook says. Then s1 boots on its folder, and a
new server s4 is started with the usual seeds. s3 is paused for those seconds, so that s1 answers first; otherwise that
is a matter of chance.

Expected: s1 sets its data aside, and the three form one cluster. Got: s1 keeps its data, and `status` says "two
histories". s4 takes the lost history. Since no recovery wrote s4 off, it makes s3 stop too.

Cause: finalizing adds the first fork, which s3 never saw, and its recovery under version 8 adds none. So in
Histories.admits the lost servers' list continues the survivor's, but cannot continue its epoch, and they are rivals.
An empty server follows the longer list, since Seeds.allowFollowing weighs only forks that are recoveries.

--control lets s3 hear of the finalizing before it stops.

Adapted set-up: the upgrade is from 0.4.0, and s3 is rescued into a new cluster of s2 and s3. The old s1 must wait, since it can no longer join.
"""

import time

import successor
from common import CONTROL, DOCK, NEW, OldCluster, use_build, verdict, within
from rig import until

with OldCluster(3) as rig:
    rig.must("PUT", "/v1/sensors/before", DOCK)
    use_build(NEW)
    for n in rig.servers:
        rig.kill(n)
        rig.start(n)
        rig.heal(n)
    if not CONTROL:
        rig.kill(3)
        time.sleep(30)
    until(lambda: rig.command("upgrade", "finalize")[0] == 0, "finalizing")
    time.sleep(5)
    rig.kill(1, 2, 3)
    rig.start(3)
    rig.listening(3)
    time.sleep(3)
    successor.replace(rig, 3, into=[3, 2])
    rig.must("PUT", "/v1/sensors/after", DOCK, server=3)

    faults = []
    rig.start(1)
    rig.listening(1)
    if within(25, lambda: rig.rows(1)):
        faults.append("s1 serves the old cluster")
    rig.signal(3, "STOP")
    successor.start(rig, 4, seeds=[1, 2, 3])
    rig.listening(4)
    time.sleep(2)
    rig.signal(3, "CONT")
    time.sleep(15)
    if not within(30, lambda: rig.call("PUT", "/v1/sensors/last", DOCK, server=3, timeout=10)[0] == 200):
        faults.append(f"with s4 added, s3 takes no write: {rig.status(3).get('problems', [])[:2]}")
    if not any(rig.rows(n) for n in (1, 2, 3, 4)):
        faults.append("no server gives a complete answer")
    verdict(faults)
