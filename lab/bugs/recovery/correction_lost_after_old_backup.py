#!/usr/bin/env python3
"""After the restore of a backup of 0.3.0, a source's corrections are lost, so an empty or closed station matches.

Promises: P108 and P64. docs/reference/pushes.md: the order outlasts "a backup and restore", and a line with a later
`as_of` replaces the push with its `taken_at`, or leaves the sensor unchecked if it is from before that push.

Steps, with no fault: under 0.3.0 (OLD_HARBINGER), three docks push 12 bikes, and the cluster is backed up. The backup
is restored into a new cluster of this release. Their source now sends `as_of`. It states 12 again, as a feed does at
its start, and then corrects that: to 0, to "out of service", and to 0 with a slightly earlier time.
Expected: none matches "at least 5", as with --control, in which this release takes the pushes and the backup.
Got: the first two lines are refused, the third is acknowledged and dropped, and all three docks match with 12.

Cause: such a backup has no `order`, so InferredOrder takes the pushed reading for a read, and the last push's time is
0. Restatements.apply corrects or disputes only a reading whose source is PUSHED. noteEarlierPushes covers only the
sensors that a shard holds at `upgrade finalize`.
"""

import time

from common import CONTROL, DOCK, NEW, Cluster, OldCluster, stamp, use_build, verdict
from rig import until

TAKEN = int(time.time()) - 60
CORRECTIONS = {
    "emptied": {"value": 0, "taken_at": stamp(TAKEN)},
    "closed": {"out_of_service": True, "taken_at": stamp(TAKEN)},
    "earlier": {"value": 0, "taken_at": stamp(TAKEN - 10)},
}

with (Cluster if CONTROL else OldCluster)(1) as rig:
    rig.add_gateway(paused=True)
    for n, id in enumerate(CORRECTIONS):
        rig.must("PUT", "/v1/sensors/" + id, {**DOCK, "gateway": "g", "lat": 50 + n})
        rig.push(id, 12, TAKEN)
    rig.run("backup", "b.gz")
    use_build(NEW)
    rig.start_anew()
    rig.run("restore", "b.gz", "--old-cluster-stopped")
    for lines in (dict.fromkeys(CORRECTIONS, {"value": 12, "taken_at": stamp(TAKEN)}), CORRECTIONS, CORRECTIONS):
        print(rig.must("POST", "/v1/readings", [{"id": id, **line, "as_of": stamp()} for id, line in lines.items()]))
        time.sleep(1)
    rows = until(rig.rows, "an answer").values()
    print([(row["id"], row["label"], row.get("probability")) for row in rows])
    verdict([f"{row['id']} is a {row['label']} with {row['probability']}" for row in rows if "match" in row["label"]])
