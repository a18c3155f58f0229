#!/usr/bin/env python3
"""Restoring a cluster's own backup gives a registered sensor back an arm that was cancelled since, and the next
replacement of the cluster then takes that sensor's whole share of its device.

Promises: P64 ("replaces nothing"; docs/operating/backup.md: "a sensor that was changed since stays as it is"), P63
and P124.

Steps, with no fault: a dock is armed, and the cluster is backed up. As docs/sensors/shared-devices.md says, `reports`
is switched off, the arm is cancelled, and the dock then gets 10 of a device's 30 reads, beside a sensor with 20.
The backup is restored, as it would be to bring back some other sensor. A new backup is restored into a new cluster.
Expected: both keep their shares, as with --control, which first restores a backup from after the change.
Got: after the first restore the dock shows an arm for 30 an hour. After the second it has reads_per_hour 0.

Cause: BackedUp.owedBeyond takes any arm that the cluster no longer has on record for news, even in its own backup,
and LostLedgers.inherit records it. ShareClaims.needed later claims room for it.
"""

from field import CONTROL, Field, arm, give_up

with Field() as field:

    def budgets():
        sensors = [field.must("GET", "/v1/sensors/" + id) for id in ("dock", "racks")]
        print([(sensor["id"], sensor["reads_per_hour"], sensor.get("liabilities")) for sensor in sensors])
        return [sensor["reads_per_hour"] for sensor in sensors]

    dock = field.device("dock")
    field.list_devices({"dock": dock.coap})
    field.gateway()
    field.register("dock", reports=True)
    arm(field, dock)
    field.command("backup", "before.gz")[0] and give_up("no backup")
    field.register("dock", reports=False)
    share = {"device": "post", "reads_per_hour": 10}
    field.search_until(lambda: field.call("PATCH", "/v1/sensors/dock", share)[0] == 200, 6000, "dock") or give_up(
        "no cancel"
    )
    field.register("racks", device="post", reads_per_hour=20, paused=True)
    field.command("backup", "after.gz")[0] and give_up("no backup")
    before = budgets()
    print(*field.command("restore", "after.gz" if CONTROL else "before.gz"))
    budgets()
    field.command("backup", "c.gz")[0] and give_up("no backup")
    field.start_anew()
    print(*field.command("restore", "c.gz", "--old-cluster-stopped"))
    raise SystemExit(budgets() != before)
