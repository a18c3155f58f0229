#!/usr/bin/env python3
"""An armed CoAP device gets over 30 contacts in an hour after a restore, if another gateway armed it since the backup,
and its sensor was registered without `reports` in the new cluster first.

Promises: P3 and P39 (docs/reference/contact-budget.md: an arm is abandoned if "a sensor with `reports` is restored
from a backup"). The backup has `reports` and an arm, and no gateway changes its address, port or key.

Steps: gateway g arms a dock, and the cluster is backed up. The dock is then given to gateway h, which arms it after
g's cancel. The cluster is lost. The dock is registered behind g in a new one, with `reports` off, as an older export
would have it. The backup is restored. An app keeps the dock busy, and once it empties.
Expected: at most 30 contacts, as with --control, which registers the same after the restore.
Got: g's cancel is confirmed, so reads take all 30, and the report of h's arm comes on top.

Cause: BackedUp.intent calls LostLedgers.doubtEndpoint, but BackedUp.owedBeyond, for a sensor that is present, does
not. It takes about 6 minutes.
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
    field.command("backup", "b.gz")[0] and give_up("no backup")
    field.must("DELETE", "/v1/sensors/dock")
    field.register("dock", gateway="h", reports=True)
    field.search_until(lambda: not first & set(dock.arms), 1000, "dock") or give_up("no cancel")
    arm(field, dock)
    field.start_anew()
    if not CONTROL:
        field.add_gateway()
        field.register("dock", reports=False)
    field.command("restore", "b.gz", "--old-cluster-stopped")[0] and give_up("no restore")
    field.register("dock", reports=False)
    raise SystemExit(busy_hour(field, dock) > 30)
