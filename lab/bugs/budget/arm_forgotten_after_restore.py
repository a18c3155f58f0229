#!/usr/bin/env python3
"""An armed CoAP device gets over 30 contacts in an hour after a restore, if its gateway was given a new certificate
for the new cluster.

Promise: P3 ("through failover, recovery and restore") and P39 (docs/reference/contact-budget.md: an arm is abandoned
if "its gateway has come back with another CoAP address, port or key"). journal/bugs/gateway-endpoint-change.md
foresees it; the manual and known issues do not.

Steps: a dock is armed, and the cluster is backed up. The cluster is lost, and replaced by a restore. The gateway
restarts with a newly issued certificate. `reports` is switched off, and an app keeps the dock busy. When it next
crosses the threshold it reports, and some tries are lost.

Expected: 25 reads an hour. Got: all 30, and the report's tries on top.

Cause: a backup does not keep Origin.endpoint (LostLedgers.liabilitiesOf), and UnwantedArms.presumeOrigin gives 0,
which ArmBudgets.closed takes for "the same". The device confirms the cancel of a token that it never had.

It showed in 2 of 2 runs (34 and 35 contacts).
--control renews the certificate with no restore. It takes about 5 minutes.
"""

from field import CONTROL, Field, arm, busy_hour, give_up

with Field() as field:
    dock = field.device("dock")
    field.list_devices({"dock": dock.coap})
    field.gateway()
    field.register("dock", reports=True)
    arm(field, dock)
    if not CONTROL:
        any(
            field.command("backup", f"{n}.jsonl.gz")[0] == 0 and (saved := f"{n}.jsonl.gz") for n in range(5)
        ) or give_up("no backup")
    field.kill("g")
    if not CONTROL:
        field.start_anew()
        any(field.command("restore", saved, "--old-cluster-stopped")[0] == 0 for _ in range(5)) or give_up("no restore")
    field.command("credentials", "issue", "gateway", "g", "--out", "g-credentials")
    field.gateway("--credentials", "g-credentials")
    field.register("dock", reports=False)
    raise SystemExit(busy_hour(field, dock) > 30)
