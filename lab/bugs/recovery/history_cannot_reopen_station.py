#!/usr/bin/env python3
"""A station that one imported history closed stays out of service, though a later history shows it open again.

Promises: P25 and P42 (docs/reference/import-formats.md: it "matches nothing until it gives a value";
docs/sensors/history.md).

Steps: import a history whose last row, 20 minutes old, has `is_renting` false. Import the same history again, now
with 15 more minutes of open rows with 9 bikes.
Expected: a predicted match, as with --control, which imports only the second file.
Got: unchecked with probability 0, until it is read or pushes. Its estimate says "9, from 9 to 9", and gives 5 or
more no chance.

Cause: Registrar.upload never clears ANSWERED_OUT, and Series.clean sends only closures as pushes.
How often: 3 of 3 runs.
"""

import time

from common import CONTROL, DOCK, Cluster, verdict

with Cluster(1) as rig:

    def load(rows):
        rig.write(
            "history.csv", "id,time,value,is_renting\n" + "".join(f"dock,{at},9,{renting}\n" for at, renting in rows)
        )
        rig.run("import", "history.csv", "--history")

    rig.must("PUT", "/v1/sensors/dock", {**DOCK, "capacity": 20})
    now = int(time.time())
    early = [(at, "true") for at in range(now - 86400, now - 1500, 300)] + [(now - 1200, "false")]
    if not CONTROL:
        load(early)
    load(early + [(at, "true") for at in range(now - 900, now, 100)])
    time.sleep(12)
    row, estimate = rig.rows()["dock"], rig.must("GET", "/v1/sensors/dock/estimate?gte=5")
    print(row, estimate, sep="\n")
    verdict(
        [f"a dock that was open with 9 bikes two minutes ago is {row['label']}, with probability {row['probability']}"]
        * (row["label"] != "predicted-match")
    )
