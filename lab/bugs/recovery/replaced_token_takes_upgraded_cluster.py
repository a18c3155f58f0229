#!/usr/bin/env python3
"""A replaced token takes over the whole cluster and undoes the majority's writes, from a server that missed `upgrade finalize`.

Promises: P82, P69 and P4. docs/operating/runbooks/no-leader.md: "Servers that know of a later token reject a
recovery that was made with an earlier one."

Steps: three servers are upgraded from 0.3.0 (OLD_HARBINGER). While s3 is dead the operator replaces the token, and then
finalizes, revokes a key and saves a sensor. s3 starts while it cannot reach s1 and s2 (paused here). Somebody runs
`servers recover --lost s1,s2` there with the old token. s1 and s2 then come back.

Expected: s1 and s2 keep their data and token.
Got: both set their data aside. The sensor is lost, the revoked key works again, and the real token gets a 401.

Cause: Histories.isUnlistedRecovery asks only whether the token has changed since the first fork, which finalizing
made. The survivor left before that, and may have missed an earlier replacement.

--control replaces the token just after finalizing, and not just before.

Adapted set-up: the upgrade is from 0.4.0.
"""

import glob
import time

from common import CONTROL, DOCK, NEW, SEARCH, OldCluster, use_build, verdict, within
from rig import until

with OldCluster(3) as rig:
    key = rig.must("PUT", "/v1/keys/app", {"queries_per_s": 10})["secret"]
    use_build(NEW)
    for n in rig.servers:
        rig.kill(n)
        rig.start(n)
        rig.heal(n)
    rig.kill(3)
    time.sleep(30)
    old_token = rig.token

    def finalize():
        until(lambda: rig.command("upgrade", "finalize")[0] == 0, "finalizing")
        time.sleep(5)

    def replace():
        rig.run("replace-token", "--out", "new.token")
        rig.token = rig.read("new.token")

    for step in (finalize, replace) if CONTROL else (replace, finalize):
        step()
    rig.must("DELETE", "/v1/keys/app")
    rig.must("PUT", "/v1/sensors/after", DOCK)

    for n in (1, 2):
        rig.signal(n, "STOP")
    rig.start(3)
    rig.listening(3)
    time.sleep(3)
    new_token, rig.token = rig.token, old_token
    code, said = rig.command("servers", "recover", "--lost", "s1,s2", server=3)
    print("A recovery with the replaced token exits with", code, "\n" + said[-200:])
    rig.token = new_token
    for n in (1, 2):
        rig.signal(n, "CONT")

    time.sleep(20)
    rows = within(30, lambda: (found := rig.rows(1)) is not None and [found])
    faults = [f"s{n} has set its data aside" for n in (1, 2) if glob.glob(f"{rig.folder}/data{n}/written-off-*")]
    if rows and "after" not in rows[0]:
        faults.append("a complete answer of s1 lacks the sensor that s1 and s2 had saved")
    if rig.call("GET", "/v1/settings")[0] == 401:
        faults.append("s1 refuses the operator's real token")
    if rig.call("GET", SEARCH, headers={"X-Api-Key": key})[0] == 200:
        faults.append("s1 takes the revoked key")
    verdict(faults)
