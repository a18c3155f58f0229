#!/usr/bin/env python3
"""A replaced token, used at one cut-off server, takes over the whole cluster and undoes the majority's writes.

Promises: P82, P69 and P4 (docs/reference/limits.md: the old token "saves nothing more on any server"). That page
lets a server without a majority judge `recover` by its own copy. Nothing says that the healthy majority then obeys
it.

Steps: s3 is down. The operator replaces the token, revokes a key and saves a sensor. s3 starts while it cannot reach
s1 and s2 (paused here). Somebody runs `servers recover --lost s1,s2` there with the old token. s1 and s2 then come
back.
Expected: s1 and s2 keep their data and token, since the recovery rests on a token that they know to be replaced.
Got: both set their data aside. The sensor is lost, the revoked key works again, and the real token gets a 401.

Cause: OperatorRequests.admit goes by the old copy, and Epochs lets the higher epoch write off the others with no
look at the token.
How often: 2 of 2 runs. With --control s3 hears of the replacement first.
"""

import time

from common import CONTROL, DOCK, SEARCH, Cluster, verdict, within

with Cluster(3) as rig:
    key = rig.run("keys", "put", "app", "--queries-per-s", "10").split()
    key = next(word for word in key if word.startswith("hbk_"))
    time.sleep(2)
    rig.kill(3)
    time.sleep(3)
    rig.run("replace-token", "--out", "new.token")
    old_token, rig.token = rig.token, rig.read("new.token")
    rig.must("DELETE", "/v1/keys/app")
    rig.must("PUT", "/v1/sensors/after", DOCK)
    if CONTROL:
        rig.start(3)
        rig.heal()

    for n in (1, 2):
        rig.signal(n, "STOP")
    if not CONTROL:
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
    faults = []
    rows = within(30, lambda: (found := rig.rows(1)) is not None and [found])
    if rows and "after" not in rows[0]:
        faults.append("a complete answer of s1 lacks the sensor that s1 and s2 had saved")
    if rig.call("GET", "/v1/settings")[0] == 401:
        faults.append("s1 refuses the operator's real token")
    if rig.call("GET", SEARCH, headers={"X-Api-Key": key})[0] == 200:
        faults.append("s1 takes the revoked key")
    verdict(faults)
