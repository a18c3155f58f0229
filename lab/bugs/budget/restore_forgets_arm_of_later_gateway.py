#!/usr/bin/env python3
"""An armed CoAP device gets over 30 contacts in an hour after a restore, if it was given to another gateway since the backup.

Promises: P3 and P39. The backup has the sensor with `reports` and an arm, and no gateway changes its address, port or key.

Steps: gateway g arms a dock, and the cluster is backed up. The dock is removed, and registered behind gateway h, which arms it after g's cancel.
The cluster is lost and restored, so the dock is g's again. Its `reports` are switched off, an app verifies it all the time, and once it empties.

Expected, as with --control, where the backup is taken after the change: at most 30 contacts in any hour.
Got: g's cancel is confirmed, so the reads take the whole budget, while h's arm is alive. Its report and repeats come on top.

Cause: LostLedgers.add takes the backup's endpoint for the only place where an arm can be, and a device confirms the cancel of an
arm that it does not have.
"""

from field import CONTROL, Field, arm, busy_hour, give_up

with Field() as field:
    dock = field.device("dock")
    for name in "gh":
        field.list_devices({"dock": dock.coap}, name)
        field.gateway(name=name)
    field.register("dock", reports=True)
    arm(field, dock)
    first = set(dock.arms)
    field.command("backup", "before.jsonl.gz")[0] and give_up("no backup")
    field.must("DELETE", "/v1/sensors/dock")
    field.register("dock", gateway="h", reports=True)
    field.search_until(lambda: not first & set(dock.arms), 1000, "dock") or give_up("no cancel")
    arm(field, dock)
    field.command("backup", "after.jsonl.gz")[0] and give_up("no backup")
    field.start_anew()
    saved = "after.jsonl.gz" if CONTROL else "before.jsonl.gz"
    field.command("restore", saved, "--old-cluster-stopped")[0] and give_up("no restore")
    field.register("dock", reports=False, gateway="h" if CONTROL else "g")
    raise SystemExit(busy_hour(field, dock) > 30)
