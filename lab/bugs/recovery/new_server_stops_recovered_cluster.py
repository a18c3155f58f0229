#!/usr/bin/env python3
"""An empty new server stops a recovered cluster that was serving, if one of its seeds is a lost server that knew a later
token than the survivor.

Promise: P84 and P61. docs/operating/runbooks/no-leader.md tells the operator of such a survivor to recover with
--credentials, and does not say that this makes the recovery void. A lost server that returns is said to be harmless.

Steps: s1 is down while the token is replaced. s2 and s3 are lost. The operator recovers from s1 with --credentials, and
never uses the old token. s2 boots on its folder, and serves nothing. A new server s4 is started with the usual seeds.

Expected: s1 goes on serving. Got: s4 takes the history of s2, which has no leader and cannot get one. s1 then takes part
in nothing, so no server takes a write or gives a complete answer.

Cause: Seeds.allowFollowing counts a seed that has not followed a recovery against it, even one that is written off
and serves nothing, and a tie goes to that seed. s4 then disputes the recovery. It was never written off, so in
Histories.admits it stops s1, though it holds no replica and only repeats what s2, which may not stop s1, has told it.

--control leaves the token as it is.

Adapted set-up: s1 is rescued into a new cluster of s1 and s3. s4 has its credentials, and the old s2 among its seeds.
"""

import time

import successor
from common import CONTROL, DOCK, Cluster, verdict, within

with Cluster(3) as rig:
    rig.must("PUT", "/v1/sensors/before", DOCK)
    time.sleep(2)
    rig.kill(1)
    time.sleep(3)
    if not CONTROL:
        rig.run("replace-token", "--out", "new.token", server=2)
        rig.token = rig.read("new.token")
    rig.kill(2, 3)
    rig.start(1)
    rig.listening(1)
    time.sleep(3)
    successor.replace(rig, 1, into=[1, 3])
    rig.start(2)
    rig.listening(2)
    time.sleep(10)
    rig.must("PUT", "/v1/sensors/after", DOCK)

    successor.start(rig, 4, seeds=[1, 2, 3])
    rig.listening(4)
    time.sleep(15)
    faults = []
    if not within(30, lambda: rig.call("PUT", "/v1/sensors/last", DOCK, timeout=10)[0] == 200):
        faults.append(f"s1 takes no write: {[problem['what'] for problem in rig.status().get('problems', [])]}")
    if not within(30, lambda: rig.rows(4)):
        faults.append("s4 has not joined the new cluster")
    if not any(rig.rows(n) for n in (1, 2, 4)):
        faults.append("no server gives a complete answer")
    verdict(faults)
