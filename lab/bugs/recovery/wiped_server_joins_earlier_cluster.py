#!/usr/bin/env python3
"""A wiped founder with no seeds joins a forgotten cluster with the same credentials, and serves that one's data.

Promises: P2, P4 and P84 (docs/reference/guarantees.md). runbooks/server-will-not-start.md admits it, and asks for
new credentials for each cluster, but docs/operating/backup.md says to use the old ones for a replacement.

Steps: two servers of an earlier cluster are out of reach. s1 creates a new cluster without seeds, which grows to s1,
s4 and s5. A power cut costs s1 its disk. It boots before s4 and s5, and the earlier two are back.
Expected: s1 waits, or joins the real cluster.
Got: s1 says `healthy`, gives complete answers without the real sensors, and saves writes in the earlier cluster. It
stays there.

Cause: Seeds.allowJoining lets an empty server with no seeds take the id of the first cluster that calls it.
How often: 2 of 2 runs. With --control s1 has seeds.
"""

import shutil
import time

from common import CONTROL, DOCK, Cluster, verdict, within
from rig import until

EARLIER, REAL = [1, 2, 3], [1, 4, 5]

with Cluster(3) as rig:
    rig.must("PUT", "/v1/sensors/trial", DOCK)
    rig.kill(1)
    for n in (2, 3):
        rig.signal(n, "STOP")
    shutil.rmtree(rig.folder + "/data1")

    rig.servers, rig.seeds = [1], []
    rig.create()
    rig.servers = REAL
    rig.kill(1)  # A cluster of one grows only once its command line names another server.
    rig.start(1, seeds=REAL)
    until(lambda: rig.command("servers", "recover")[0] == 0, "s1 to go on")
    for n in (4, 5):
        rig.start(n, seeds=REAL)
    rig.full_copies()
    rig.must("PUT", "/v1/sensors/real", DOCK)

    rig.kill(*REAL)
    shutil.rmtree(rig.folder + "/data1")
    for n in (2, 3):
        rig.signal(n, "CONT")
    rig.start(1, seeds=REAL if CONTROL else [])
    rig.listening(1)
    within(15, rig.rows)
    for n in (4, 5):
        rig.start(n, seeds=REAL)
    rig.listening(4, 5)
    time.sleep(15)

    faults = []
    if (rows := rig.rows()) is not None and "real" not in rows:
        faults.append(f"a complete answer at the address of s1 lists {sorted(rows)}")
    if rig.call("PUT", "/v1/sensors/later", DOCK, timeout=10)[0] == 200 and "later" in (rig.rows(2) or {}):
        faults.append("a write that s1 acknowledged went to the earlier cluster")
    for n in (1, 4):
        print(
            f"s{n}:", rig.status(n).get("health"), [(s["name"], s["state"]) for s in rig.status(n).get("servers", [])]
        )
    verdict(faults)
