#!/usr/bin/env python3
"""Once a sensor has been removed and registered again, its deleted history makes a corrected one count for nothing.

Promise: P42 (an acknowledged model upload is saved) and P108.

Steps, with no fault: a wrong history is imported for two docks. The operator removes them and registers them again, to
start clean. One gets the corrected history, with the same times. The other pushes its true last reading, which is a
minute older than the wrong file's end.

Expected: two predicted matches. Got: both are unchecked with `no-model`, though the import exits with 0 and the push is
acknowledged. Only a later reading, or a move, ends that.

Cause: the tombstone keeps the end of the wrong history as the NewestObservation (LocationEpochs.leftBy), though not its
value as evidence. ReadingOrder.compare calls a different history with the same end EARLIER.

--control leaves the wrong history out.
"""

import time

from common import CONTROL, DOCK, Cluster, verdict

IDS = ("imported", "pushed")

with Cluster(1) as rig:
    end = int(time.time()) - 100

    def load(ids, value):
        lines = [f"{id},{end - 300 * n},{value + n % 3}\n" for id in ids for n in range(100)]
        rig.write("history.csv", "id,time,value\n" + "".join(lines))
        return rig.run("import", "history.csv", "--history")

    for id in IDS:
        rig.must("PUT", "/v1/sensors/" + id, DOCK)
    if not CONTROL:
        load(IDS, 0)
    for id in IDS:
        rig.must("DELETE", "/v1/sensors/" + id)
        rig.must("PUT", "/v1/sensors/" + id, DOCK)
    print(load(["imported"], 12))
    print("The push:", rig.push("pushed", 12, end - 60))
    verdict([f"{id} is {row}" for id, row in rig.rows().items() if row["probability"] is None])
