#!/usr/bin/env python3
"""A restore into a new cluster sets every sensor's `version` back to 1, so an outdated `If-Match` overwrites a later
change.

Promise: P44 (`version` only rises) and P114 (docs/apps/writes.md: with `If-Match` "you cannot overwrite someone
else's change").

Steps:
  1. A job reads a sensor, and keeps its ETag, "1".
  2. The operator marks the sensor out of service, which gives version 2. The job's conditional PUT rightly gets a 412.
  3. Back up. The cluster is lost, and replaced as docs/operating/backup.md says. The backup has the operator's change.
  4. The job sends the same conditional PUT.

Expected: a version of 2 or more, and a 412.
Got: version 1, and a 200 that undoes the operator's change.

Cause: the backup has each `version`, but RestoreRoutes.backedUp drops it, and a new cluster's epoch is 0. A forced
recovery makes versions leap (Recoveries.versionFloor), and a restore does so only for `seq`.

It showed in 2 of 2 runs.
With --control the server is restarted on its own folder, and the backup is restored there.
"""

import sys

from common import Lone, give_up, run

SENSOR = {"kind": "bike-dock", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0, "out_of_service": False}

with Lone() as rig:
    first = rig.must("PUT", "/v1/sensors/d1", SENSOR)["version"]

    def outdated_write():
        headers = {"Authorization": "Bearer " + rig.token, "If-Match": f'"{first}"'}
        return rig.call("PUT", "/v1/sensors/d1", {**SENSOR, "name": "Quay"}, headers=headers)[0]

    before = rig.must("PATCH", "/v1/sensors/d1", {"out_of_service": True})["version"]
    if outdated_write() != 412:
        give_up("the outdated write was not refused before the backup")
    run(rig, "backup", "b.jsonl.gz")
    if "--control" in sys.argv:
        rig.restart()
    else:
        rig.start_anew()
    run(rig, "restore", "b.jsonl.gz", "--old-cluster-stopped")
    after = rig.must("GET", "/v1/sensors/d1")["version"]
    status = outdated_write()
    marked = rig.must("GET", "/v1/sensors/d1")["out_of_service"]
    print(
        f"version {before} before the restore and {after} after it; the outdated write got {status}; out_of_service is {marked}"
    )
    sys.exit(0 if after >= before and marked else 1)
