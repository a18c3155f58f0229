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

Adapted set-up: five servers, since a rescue needs two folders. s1 and s5 are rescued into a new cluster.
"""

import successor
from common import CONTROL, DOCK, Cluster, verdict, within

LOST = (2, 3, 4)
SURVIVORS = (1, 5)

with Cluster(5) as rig:
    rig.full_copies()
    rig.must("PUT", "/v1/sensors/before", DOCK)
    old = {"Authorization": "Bearer " + rig.token}
    for n in LOST:
        rig.signal(n, "STOP")
    successor.replace(rig, *SURVIVORS)
    rig.must("PUT", "/v1/sensors/after", DOCK)
    rig.kill(*SURVIVORS)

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
        faults.append("s2 acknowledged a write that the new cluster lacks")
    verdict(faults)
