#!/usr/bin/env python3
"""A restore makes a closed dock match, if the cluster is not finalized yet and the dock was registered there first.

Promises: P25 (a sensor that is out of service matches nothing), P64 and P116. docs/reference/recovery.md: registered
sensors "get only their habits if they were silent, out of service or in a storm".

Steps, with no fault: in a cluster of this release, a dock pushes 12 bikes and then "out of service". It is backed up.
A spare was created by 0.3.0 (OLD_HARBINGER), has the dock imported, and now runs this release, not yet finalized.
The backup is restored there. The spare is then finalized, and the restore is run again.
Expected: probability 0 or none, or a 409. --control finalizes the spare before the first restore.
Got: `restore` exits with 0, and the broken dock is a predicted match. Finalizing and restoring again do not mend it.

Cause: since 66cb40f3, BackedUp.modelAlone uploads a closed sensor's whole model, trusting its order to keep it closed.
Histories.take ignores that order unless the shard has saferRules. So the 12 arrives without the closure.
"""

import os
import time

from common import CONTROL, DOCK, NEW, Cluster, give_up, stamp, use_build, verdict
from rig import until

OLD = os.environ.get("OLD_HARBINGER") or give_up("it needs an earlier release in OLD_HARBINGER")

with Cluster(1) as rig:
    faults = []

    def look(when):
        row = until(rig.rows, "an answer")["dock"]
        print(when, row["label"], row.get("probability"))
        if "match" in row["label"]:
            faults.append(f"{when} the closed dock is a {row['label']} with {row['probability']}")

    rig.must("PUT", "/v1/sensors/dock", DOCK)
    rig.push("dock", 12, time.time() - 40)
    rig.must("POST", "/v1/readings", [{"id": "dock", "out_of_service": True, "taken_at": stamp(time.time() - 10)}])
    look("Before the backup,")
    rig.run("backup", "b.gz")

    use_build(os.path.abspath(OLD))
    rig.start_anew()
    rig.must("PUT", "/v1/sensors/dock", DOCK)
    rig.kill(1)
    use_build(NEW)
    rig.start(1)
    rig.heal()
    if CONTROL:
        rig.run("upgrade", "finalize")
    print(*rig.command("restore", "b.gz", "--old-cluster-stopped"))
    look("After the restore,")
    rig.run("upgrade", "finalize")
    rig.run("restore", "b.gz", "--old-cluster-stopped")
    look("After finalizing and restoring again,")
    verdict(faults)
