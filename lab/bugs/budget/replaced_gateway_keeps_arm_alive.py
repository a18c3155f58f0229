#!/usr/bin/env python3
"""An armed CoAP device gets over 30 contacts in an hour after its gateway has failed over to a standby, while the
first process lives on.

Promise: P3, P34 and P39 (docs/reference/contact-budget.md: "An abandoned arm may still make one report and four
repeats").

Steps: a dock is armed through the gateway `g`. A standby starts under the same id on another address, and the
operator gives `g` that address, as when the first machine is cut off from the servers. The first process keeps
running, and is sent nothing more. The dock keeps to its arms, crosses its threshold often, and loses the first four
tries of each report. An app keeps it busy.

Expected: the old arm ends at its next report, or keeps its half of the budget. Got: the first process acknowledges
every report, so the old arm spends 15 an hour, while only 5 are kept back for it.

Cause: ArmBudgets.closed abandons an arm when the endpoint changes, as if "the former one will never be heard again".
But Relay.hear accepts reports although no server has watched for hours, and HeldArms.heard renews the arm's life at
each.

It showed in 2 of 2 runs (34 and 31 contacts).
--control kills the first process. It takes about 5 minutes.
"""

from field import CONTROL, Field, arm, give_up, now, show, worst_hour
from rig import PROXY_PORT, until

with Field() as field:
    dock = field.device("dock")
    field.list_devices({"dock": dock.coap})
    field.gateway()
    field.register("dock", reports=True)
    arm(field, dock)

    standby = f"127.0.0.1:{PROXY_PORT}"
    field._spawn("standby", "gateway", "g", "--measures-on-request", "--devices", "g.csv", "--address", standby)
    until(lambda: "ready" in open(field.folder + "/standby.log").read(), "the standby")
    field.write("PUT", "/v1/gateways/g", {"address": standby, "reads_per_s": 50})
    if CONTROL:
        field.kill("g")
    print(f"The standby took over at {now():.0f}")

    dock.loses_out = (
        lambda: [what for _, what in dock.contacts[-4:]].count("report") and dock.contacts[-1][1][:3] == "rep"
    )
    end = now() + 7000
    while now() < end and len(worst_hour(dock.contacts)) <= 33:
        dock.value = next((7 if held["side"][0] else 2 for held in list(dock.arms.values())), 7)
        field.search_until(lambda: False, 130, "dock")
    hour = worst_hour(dock.contacts)
    print("All contacts:", show(dock.contacts))
    print("The worst hour has", len(hour))
    if len(hour) < 10:
        give_up("the device was hardly read")
    raise SystemExit(len(hour) > 30)
