#!/usr/bin/env python3
"""After a restore of a backup of 0.3.0, a sensor that was out of service still drops a later reading that is pushed
late.

Promise: P108, P25 and P64.

Steps: under 0.3.0 (OLD_HARBINGER) a dock pushes "out of service", and the cluster is backed up. Ten seconds after
the backup has ended, the dock is mended and measures 12. This release restores the backup into a new cluster. The
source then delivers that reading, as a bridge does after an outage.

Expected: a predicted match, since the reading is surely later than all that the backup holds.
Got: the push is acknowledged as `unchanged`. The dock has probability 0 and no reading, and a repeat does not help.

Cause: such a backup has no `order`, so InferredOrder gives the "out of service" no date. It is bounded by the time
of the restore, and not by that of the backup, so ReadingOrder calls the push disputed.

--control takes the backup with this release.
"""

import time

from common import CONTROL, DOCK, NEW, Cluster, OldCluster, stamp, use_build, verdict
from rig import until

with (Cluster if CONTROL else OldCluster)(1) as rig:
    rig.must("PUT", "/v1/sensors/dock", DOCK)
    rig.must("POST", "/v1/readings", [{"id": "dock", "out_of_service": True, "taken_at": stamp(time.time() - 600)}])
    rig.run("backup", "backup.gz")
    time.sleep(10)
    taken = time.time()
    use_build(NEW)
    rig.start_anew()
    rig.run("restore", "backup.gz", "--old-cluster-stopped")
    for _ in range(2):
        print("The push:", rig.push("dock", 12, taken))
    row = until(rig.rows, "an answer")["dock"]
    verdict([] if row["label"] == "predicted-match" else [f"the mended dock is {row}"])
