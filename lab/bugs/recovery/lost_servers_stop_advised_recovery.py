#!/usr/bin/env python3
"""Lost servers that wake stop the recovered cluster and serve without its writes, if the survivor had missed a change of token.

Promises: P84, P4 and P2. docs/reference/guarantees.md: "Later writes are as safe as the copies that are left, even if the lost
servers come back", with exceptions that do not include this. no-leader.md advises --credentials for such a survivor.

Steps:
  1. While s3 is down, the operator replaces the token.
  2. s1 and s2 freeze, and s3 starts. The operator recovers on s3 with --credentials, and registers a sensor.
  3. s1 and s2 wake, and can reach s3. (With --killed they were killed, and start on their folders.)

Expected, as with --control, where s3 hears of the new token: s1 and s2 set their data aside, and join.
Got: s1 and s2 give complete answers without the sensor, and acknowledge writes. s3 stops serving.

Cause: Forks.isVoid compares only the hashes of the tokens, so a recovery on a server's private key counts as one on a stolen
token. PeerAuthenticator.admits then lets the rival's notice end the LongPause, and Histories.admits stops the later fork.

Adapted set-up: s3 is rescued into a new cluster. s1 and s2 must wait, since they can no longer join.
"""

import sys
import time

import successor
from common import CONTROL, DOCK, Cluster, verdict, within

KILLED = "--killed" in sys.argv

with Cluster(3) as rig:
    rig.full_copies()
    rig.must("PUT", "/v1/sensors/before", DOCK)
    if not CONTROL:
        rig.kill(3)
    rig.run("replace-token", "--out", "second.token")
    rig.token = second = rig.read("second.token")
    time.sleep(2)
    rig.kill(3)
    for n in 1, 2:
        rig.kill(n) if KILLED else rig.signal(n, "STOP")
    rig.start(3)
    rig.listening(3)
    time.sleep(3)
    print(successor.replace(rig, 3))
    rig.must("PUT", "/v1/sensors/after", DOCK, server=3)
    for n in 1, 2:
        rig.start(n) if KILLED else rig.signal(n, "CONT")
    time.sleep(15)
    within(45, lambda: rig.rows(1) or rig.rows(2))
    faults = []
    for n in 1, 2, 3:
        rows = rig.rows(n)
        if rows is None and n == 3:
            faults.append(f"s{n} gives no complete answer")
        elif rows is not None and "after" not in rows:
            faults.append(f"s{n} gives a complete answer without the acknowledged sensor")
    if rig.call("PUT", "/v1/sensors/late", DOCK, headers={"Authorization": "Bearer " + second}, timeout=10)[0] == 200:
        faults.append("s1 acknowledges a write under the token from before the recovery")
    print("s3:", rig.status(3).get("problems"))
    verdict(faults)
