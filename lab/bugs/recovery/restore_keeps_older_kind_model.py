#!/usr/bin/env python3
"""A spare that takes over with a later backup keeps the kind's model of an earlier one, and `restore` does not say so.

Promises: P64 and P42 (docs/operating/backup.md: the command "prints what it took and what it left").

Steps: train the kind's model and back up. Train another, and back up again. A spare restores the first backup as a
test, and later the second with --old-cluster-stopped.
Expected: the later model, or a line that says that it was left out, as for settings, keys and kinds.
Got: the earlier model, and only "Restored 0 sensors that the cluster lacked".

Cause: CatalogRestore.restoreKinds has no note for what SavedKindModels.isWorthRestoring turns down.
How often: 2 of 2 runs. --control restores only the second.
"""

import random
import time

from common import CONTROL, DOCK, Cluster, give_up, verdict

MODEL = "/v1/kinds/bike-dock/model"

with Cluster(1) as rig:

    def train_and_save(step, file):
        now, lines = int(time.time()), ["id,time,value"]
        for i in range(5):
            value = 10
            for at in range(now - 3 * 86400, now, 600):
                value = min(20, max(0, value + random.randint(-step, step)))
                lines.append(f"d{i},{at},{value}")
        rig.write("history.csv", "\n".join(lines) + "\n")
        rig.run("import", "history.csv", "--history", "--retrain")
        rig.run("backup", file)
        return rig.must("GET", MODEL)["model"]

    rig.must("POST", "/v1/sensors", [{**DOCK, "id": f"d{i}", "capacity": 20} for i in range(5)])
    monday, friday = train_and_save(1, "monday.jsonl.gz"), train_and_save(6, "friday.jsonl.gz")
    if monday == friday:
        give_up("the two models are the same")
    rig.start_anew()
    if not CONTROL:
        rig.run("restore", "monday.jsonl.gz")
    code, said = rig.command("restore", "friday.jsonl.gz", "--old-cluster-stopped")
    print(code, said)
    silent = code == 0 and "model" not in said
    verdict(
        ["the spare has Monday's model, and `restore` does not say so"]
        * (silent and rig.must("GET", MODEL)["model"] != friday)
    )
