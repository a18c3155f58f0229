#!/usr/bin/env python3
"""An operator's token that was replaced, as after a leak, has full power again in a cluster that is restored from a backup.

Promise: docs/operating/security.md, a replaced token saves nothing more.
Steps: replace the token, take a backup, and lose the cluster. Restore into a cluster on the old credentials folder, then into
one on new credentials with the old operator.token, and then as the manual says.
Expected: the first two take nothing. In the third, neither old token works, and neither can be put in force.
With --control nothing is lost or restored.
Cause: `create` takes credentials/operator.token, which `replace-token` leaves as it is, and the backup had no hash of a token.
"""

import glob
import os
import shutil

from common import CONTROL, DOCK, Cluster, verdict

with Cluster(1) as rig:
    faults = []

    def must_take_nothing(what, cause):
        code, said = rig.command("restore", "b.gz", "--old-cluster-stopped")
        print(said)
        if code != 1 or cause not in said or rig.call("GET", "/v1/sensors/dock")[0] != 404:
            faults.append(f"a cluster with {what} did not refuse the backup")

    rig.must("PUT", "/v1/sensors/dock", DOCK)
    leaked = rig.token
    print(rig.run("replace-token", "--out", "new.token"))
    rig.token = rig.read("new.token")
    ended = {"replaced": leaked}
    rig.run("backup", "b.gz")
    if not CONTROL:
        ended["last"] = rig.token
        rig.token = leaked
        rig.kill(1)
        shutil.rmtree(rig.folder + "/data1")
        for note in glob.glob(rig.folder + "/credentials/created-*"):
            os.remove(note)
        rig.create()
        must_take_nothing("the old credentials", "the same credentials")
        rig.start_anew(keep_token=True)
        must_take_nothing("the replaced token", "replace-token")
        rig.start_anew()
        print(rig.run("restore", "b.gz", "--old-cluster-stopped"))
    for name, token in ended.items():
        if rig.call("DELETE", "/v1/sensors/dock", headers={"Authorization": "Bearer " + token})[0] != 401:
            faults.append(f"the {name} token was not refused")
        if rig.call("PUT", "/v1/operator-token", {"token": token})[0] == 200:
            faults.append(f"the {name} token was put in force again")
    verdict(faults)
