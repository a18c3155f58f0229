#!/usr/bin/env python3
"""After a power cut, `status` says that a finished restore has not finished, and advises running it again.

Promise: P55 (docs/operating/monitoring.md: `status` names each problem and its remedy). runbooks/no-leader.md admits
it.

Steps: kill three servers as soon as `restore` has exited with 0, and start two of them.
Expected: no word of a restore, as with --control, which waits 3 s before the cut.
Got: "A restore has not finished ... run it again". A restore spends every budget, and brings back removed sensors.

Cause: Diagnosis.checkRepairs trusts `map.cache`, which MetadataCache.saveSoon writes 0.5 s after Restores.end.
How often: 2 of 2 runs.
"""

import time

from common import CONTROL, DOCK, Cluster, verdict
from rig import until

with Cluster(3) as rig:
    rig.must("PUT", "/v1/sensors/dock", DOCK)
    rig.run("backup", "b.jsonl.gz")
    for _ in range(1 if CONTROL else 3):
        rig.run("restore", "b.jsonl.gz")
        time.sleep(3 if CONTROL else 0)
        rig.kill(*rig.servers)
        for n in (1, 2):
            rig.start(n)
        for n in (1, 2):
            problems = until(lambda: rig.status(n).get("problems"), "a status")
            if wrong := [problem for problem in problems if "restore" in problem["what"]]:
                verdict([f"s{n} says: {wrong[0]['what']} {wrong[0]['action']}"])
        rig.start(3)
        rig.heal()
    verdict([])
