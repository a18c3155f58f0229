#!/usr/bin/env python3
"""Lost servers that were frozen during a recovery serve as the old cluster, if they are restarted soon after waking.

Promises: P2 and P4 (docs/reference/guarantees.md: lost servers that start again "wait for the survivors, and
acknowledge nothing"; docs/reference/recovery.md: also if they were "stopped or paused for over 30 s").

Steps: s2 to s4 freeze. Recover on s1, and save a sensor. s1 is then away. s2 to s4 wake, and are restarted as
`systemctl restart` does it: SIGTERM, SIGCONT, and the same command line.
Expected: they wait for s1, as with --control, where they are killed without waking.
Got: their complete answers lack the sensor, and they acknowledge a write that is gone once s1 is back.

Cause: Absence.note is overdue on waking, and stamps `map.held` at once. LongPause calls Absence.beginAgain only 5 s
later, and that changes only memory. So a start within 35 s of the waking takes the absence for a short one.
"""

import time

from common import CONTROL, DOCK, Cluster, verdict, within
from rig import until

LOST = (2, 3, 4)

with Cluster(4) as rig:
    rig.full_copies()
    rig.must("PUT", "/v1/sensors/before", DOCK)
    old = {"Authorization": "Bearer " + rig.token}
    for n in LOST:
        rig.signal(n, "STOP")
    rig.kill(1)  # Ends its connections, whose buffers a frozen machine would not fill with news of the recovery.
    rig.start(1)
    rig.listening(1)
    time.sleep(3)
    rig.run("servers", "recover", "--lost", "s2,s3,s4", "--old-cluster-stopped")
    rig.token = rig.read("recovered.token")
    rig.must("PUT", "/v1/sensors/after", DOCK)
    rig.kill(1)

    for n in LOST:
        rig.signal(n, "KILL" if CONTROL else "TERM")
        rig.signal(n, "CONT")
    for n in LOST:
        rig.processes[n].wait()
        rig.start(n)
    rig.listening(*LOST)

    faults = []
    rows = within(30, lambda: rig.rows(2))
    if rows and "after" not in rows:
        faults.append(f"a complete answer of s2 has only {sorted(rows)}")
    if rig.call("PUT", "/v1/sensors/late", DOCK, server=2, headers=old)[0] == 200:
        rig.start(1)
        rows = until(lambda: (found := rig.rows(2)) and "after" in found and found, "the old servers to rejoin")
        if "late" not in rows:
            faults.append(f"a write that s2 acknowledged is gone: {sorted(rows)}")
    verdict(faults)
