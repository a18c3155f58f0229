#!/usr/bin/env python3
"""A contact list says `complete: true, armed: false`, and lacks a report that the sensor has just made under an
abandoned arm.

Promise: P40 (/openapi.yaml, PastHour): a list that says `complete` has every contact of the past hour.

Steps: a dock is armed. Its gateway restarts on another CoAP address, so the arm is rightly abandoned. Over an hour
later the dock crosses its threshold, and reports to the old address. The operator lists its contacts.

Expected: `complete: false`, since the cluster knows of that arm and keeps 5 reads an hour back for it. Got: a
complete list without it.

Cause: Registrations.charges gives only Reporting.may_hold_arm to MergedRecords.history, and not abandoned_arms.

It showed in 2 of 2 runs.
--control restarts the gateway on the same address. It takes about 3 minutes.
"""

import time

from field import CONTROL, Field, arm, give_up, now, show, skip

with Field() as field:
    dock = field.device("dock")
    field.list_devices({"dock": dock.coap})
    field.gateway()
    field.register("dock", reports=True)
    arm(field, dock)
    field.kill("g")
    field.register("dock", reports=False)
    field.gateway(*[] if CONTROL else ["--coap-host", "127.0.0.2"])
    field.search_until(lambda: dock.contacts[-1][1] == "read", 4000, "dock") or give_up("the arm was not cancelled")
    skip(3700)
    dock.value = 2
    time.sleep(8)
    listed = field.must("GET", "/v1/sensors/dock/contacts")
    hour = [contact for contact in dock.contacts if contact[0] > now() - 3600]
    print(
        "All contacts:",
        show(dock.contacts),
        f"\nThe hour up to {now():.0f}:",
        show(hour),
        "\nThe list:",
        {**listed, "contacts": [c["purpose"] for c in listed["contacts"]]},
    )
    reports = sum(what == "report" for _, what in hour)
    raise SystemExit(
        listed["complete"] and reports > sum(contact["purpose"] == "report" for contact in listed["contacts"])
    )
