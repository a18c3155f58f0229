#!/usr/bin/env python3
"""If a closed station was imported before the restore, a reopening with an outdated count makes it match.

Promises: P125 ("a push never replaces a later reading") and P64. docs/reference/pushes.md: the order outlasts "a
backup and restore", and a line from before the sensor's last value "replaces nothing".

Steps: a dock pushes 12, then 0, then "out of service". The cluster is backed up and replaced, and the dock is
registered before the restore. Its source then reopens it with the first count and that count's old time.
Expected: unchecked, as with --control, which does not register it first.
Got: a predicted match with 12 bikes, though the backup has the later 0.

Cause: BackedUp.modelAlone gives a closed sensor only its habits, so the time of its last value is lost.
Restatements.isOutdated takes that time from the model.
"""

import time

from common import CONTROL, DOCK, Cluster, stamp, verdict
from rig import until

START = int(time.time()) - 90

with Cluster(1) as rig:

    def state(second, as_of, **said):
        line = {"id": "dock", **said, "taken_at": stamp(START + second), "as_of": stamp(as_of)}
        print(rig.must("POST", "/v1/readings", [line]))

    rig.must("PUT", "/v1/sensors/dock", DOCK)
    state(0, START + 1, value=12)
    state(30, START + 31, value=0)
    state(60, START + 61, out_of_service=True)
    rig.run("backup", "b.gz")
    rig.start_anew()
    if not CONTROL:
        rig.must("PUT", "/v1/sensors/dock", DOCK)
    rig.run("restore", "b.gz", "--old-cluster-stopped")
    state(0, time.time(), value=12, out_of_service=False)
    row = until(rig.rows, "an answer")["dock"]
    print(row)
    verdict([f"the empty dock is a {row['label']} with {row.get('probability')}"] * ("match" in row["label"]))
