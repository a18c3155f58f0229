#!/usr/bin/env python3
"""An armed CoAP device gets over 30 contacts in an hour after a restore into a cluster that was not finalized yet.

Promises: P3 and P39. docs/reference/contact-budget.md: "every sensor of a cluster that has taken another's backup
allows for one arm that is on no record".

Steps: those of restore_forgets_arm_of_later_gateway.py. But the new cluster was created by 0.3.0 (OLD_HARBINGER) and
runs this release, and its upgrade is finalized just after the restore, before any read. --control finalizes it before.

Cause: 3238639b replaced LostLedgers.doubtEndpoint, which worked at any version, by Registration.owed, which a shard
ignores without saferRules. Nor is Repairs.restored_epoch set then, so finalizing makes up for nothing.
"""

import os

import field as fields
from field import CONTROL, Field, arm, busy_hour, give_up

NEW = fields.HARBINGER
OLD = os.environ.get("OLD_HARBINGER") or give_up("it needs an earlier release in OLD_HARBINGER")

with Field() as field:

    def run(*words):
        code, said = field.command(*words)
        code and give_up(said)

    dock = field.device("dock")
    for name in "gh":
        field.list_devices({"dock": dock.coap}, name)
        field.gateway(name=name)
    field.register("dock", reports=True)
    arm(field, dock)
    first = set(dock.arms)
    run("backup", "b.gz")
    field.must("DELETE", "/v1/sensors/dock")
    field.register("dock", gateway="h", reports=True)
    field.search_until(lambda: not first & set(dock.arms), 1000, "dock") or give_up("no cancel")
    arm(field, dock)
    fields.HARBINGER = os.path.abspath(OLD)
    field.start_anew()
    fields.HARBINGER = NEW
    field.kill(1)
    field.start(1)
    field.heal()
    if CONTROL:
        run("upgrade", "finalize")
    run("restore", "b.gz", "--old-cluster-stopped")
    run("upgrade", "finalize")
    field.register("dock", reports=False)
    raise SystemExit(busy_hour(field, dock) > 30)
