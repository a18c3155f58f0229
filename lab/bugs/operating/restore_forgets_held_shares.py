#!/usr/bin/env python3
"""A restore into a new cluster forgets a device's held shares, and the device gets over 30 contacts in an hour.

Promise: P106 and P124 (docs/sensors/shared-devices.md), and so the brief's third: sensors with one `device` have at
most 30 contacts an hour between them, also across a restore, and a freed share stays held for an hour.

Steps:
  1. Thirty sensors of one device, with a share of 1 each, are read once each. They are then removed.
  2. A new sensor `next` asks for the device's 30. It rightly gets a 409, since those shares are held.
  3. Back up. The cluster is lost, and replaced as docs/operating/backup.md says, with --old-cluster-stopped.
  4. Register `next` again, and search for it.

Expected: a 409, or no read for the rest of the hour, as after a forced recovery.
Got: a 200, and the device's 31st contact about 5 minutes after its first.

Cause: a backup has no ShareTable (BackupCommand.save), and a restore leaves no stand-in share, as
ShareRecount.forgetForced does for a recovery. It only empties the new sensor's own bucket (LostLedgers.assumed),
which journal/shared-devices.md already says is not enough. The same holds if the shares were changed after the
backup, and the restore turns them back.

It showed in 2 of 2 runs. With --control the cluster is restarted on its own folder and not replaced. It takes about
6 minutes, since the first read after a restore waits 260 s.
"""

import sys
import time

from common import give_up, load, run
from rig import Rig, until

control = "--control" in sys.argv
old = [f"old{n}" for n in range(30)]
SEARCH = "/v1/search?kind=bike-dock&gte=5&confidence=1&mode=reliable&wait_ms=2000"


def sensor(id, share):
    return {
        "id": id,
        "kind": "bike-dock",
        "gateway": "g",
        "lat": 51.5,
        "lon": -0.12,
        "device": "post",
        "reads_per_hour": share,
    }


with Rig(2, "300m") as rig:

    def contacts():
        return sorted(at for times in list(rig.contacts.values()) for at in times)

    def search_until(count, seconds):
        end = time.time() + seconds
        while len(contacts()) < count and time.time() < end:
            rig.call("GET", SEARCH)
            time.sleep(2)

    rig.start_gateway({id: 7 for id in old + ["next"]})
    load(rig, "/v1/sensors", [sensor(id, 1) for id in old])
    search_until(30, 60)
    if len(contacts()) != 30:
        give_up("only", len(contacts()), "contacts")
    for id in old:
        rig.must("DELETE", "/v1/sensors/" + id)
    status, _ = rig.call("PUT", "/v1/sensors/next", sensor("next", 30))
    if status != 409:
        give_up("the shares were not held:", status)
    run(rig, "backup", "b.jsonl.gz")

    if control:
        rig.kill(*rig.servers)
        rig.create()
    else:
        rig.start_anew()
        print(run(rig, "restore", "b.jsonl.gz", "--old-cluster-stopped"))
    status = until(
        lambda: (s := rig.call("PUT", "/v1/sensors/next", sensor("next", 30))[0]) not in (0, 503) and s, "the write"
    )
    print("Registering `next` with all 30:", status)
    if status == 200:
        search_until(31, 300)
    times = contacts()
    print(f"The device had {len(times)} contacts in {times[-1] - times[0]:.0f} s.")
    sys.exit(1 if len(times) > 30 else 0)
