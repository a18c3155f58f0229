#!/usr/bin/env python3
"""A restore takes 5 reads an hour for good from a sensor with `reports` that was never armed, even from a new backup.

Promise: P39 and P64. docs/reference/contact-budget.md assumes such an arm only of "the sensors in a backup of 0.3.0 or
before, and any that is first registered after a restore or a forced recovery".

Steps: a CoAP dock is registered with `reports` behind a paused gateway, so it is never contacted. This release backs it
up, and restores it into a new cluster. The gateway, the same process, is resumed, and the dock is read once.

Expected: no abandoned arm. Got: `abandoned_arms: 1`.

Cause: a backup cannot say "never armed". ArmBudgets.presume gives such a sensor Origin.ANY_BOOT, which no cancel can
match, so ArmBudgets.closed abandons it. The sensor might have been armed after the backup, so the cure may be to say so
in the manual.

--control registers the dock without `reports`.
"""

import os

os.environ.setdefault("SPEED", "30")
from field import CONTROL, Field, give_up, show  # noqa: E402

with Field() as field:

    def state():
        return field.call("GET", "/v1/sensors/dock")[1]

    dock = field.device("dock")
    field.list_devices({"dock": dock.coap})
    field.gateway()
    field.add_gateway(paused=True)
    field.register("dock", reports=not CONTROL)
    field.command("backup", "backup.gz")[0] == 0 or give_up("no backup")
    field.start_anew()
    field.command("restore", "backup.gz", "--old-cluster-stopped")[0] == 0 or give_up("no restore")
    field.add_gateway(paused=False)
    field.search_until(lambda: state().get("reading"), 3000, "dock") or give_up("the dock was not read")
    owed = state().get("liabilities") or {}
    print("All contacts:", show(dock.contacts), "Its liabilities:", owed)
    raise SystemExit(owed.get("abandoned_arms", 0) > 0)
