#!/usr/bin/env python3
"""A spare cannot be created anew on empty data folders, as the manual and the restore's own refusal say to do.

Promise: P156, and operating/backup.md: "create the spare anew, on empty data folders, for each backup that you test".
runbooks/rescue.md, step 6, also says only "Create the cluster again". 0.5.0 creates it.

Steps: a spare tests a backup that has a gateway, which stays paused. Its folder is emptied, and it is created again.
Expected: `create` exits with 0. Got: "these credentials are those of a cluster that has gateways". The message names
two ways on, so the harm is small: a nightly test fails from its second night.
With --control the backup's gateway has no address.

Cause: CreationNote.keepFor counts a gateway that is paused, and that has never answered this cluster.
"""

import shutil
import sys
import time

from common import Lone, run
from rig import until

with Lone() as rig:
    gateway = {} if "--control" in sys.argv else {"address": "127.0.0.1:18223", "reads_per_s": 50}
    rig.must("PUT", "/v1/gateways/g", gateway)
    rig.must("PUT", "/v1/sensors/dock", {"kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": 0.1})
    run(rig, "backup", "monday.jsonl.gz")
    rig.start_anew()
    run(rig, "restore", "monday.jsonl.gz")
    time.sleep(3)

    rig.kill(1)
    shutil.rmtree(rig.folder + "/data1")
    rig.start(1)
    until(lambda: rig.call("GET", "/v1/status")[0], "the server")
    code, said = rig.command("create")
    print("BROKEN:" if code else "Held:", said)
    sys.exit(int(code != 0))
