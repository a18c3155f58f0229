#!/usr/bin/env python3
"""A paused sensor's arm goes on, report after report, once the kind under which it was armed has been removed.

Promise: P37 (docs/reference/contact-budget.md: "Pausing a sensor ends its arm within two reports").

Steps, with no fault: a dock of the kind `trial-dock` is armed, and then paused. It is changed to the kind
`bike-dock`, and the empty `trial-dock` is removed. The dock crosses its threshold now and then.

Expected: the second report is rejected. Got: the gateway acknowledges the third too, and the arm lives on.

Cause: a pause ends an arm only when a leader hears its report (LeaderArms.isWanted). The gateway files reports under
the old kind, which no leader watches, and UnwantedArms.tend drops only stray and over-budget arms. HeldArms.heard
renews the arm's life at each report.

It showed in 2 of 2 runs.
--control keeps the old kind. It takes about 2 minutes.
"""

from field import CONTROL, Field, arm, give_up, now, show, skip

with Field() as field:
    dock = field.device("dock")
    field.list_devices({"dock": dock.coap})
    field.gateway()
    field.write(
        "PUT", "/v1/kinds/trial-dock", {"unit": "bikes", "family": "count", "min": 0, "max": 100, "max_age_s": 3600}
    )
    field.register("dock", kind="trial-dock", reports=True)
    arm(field, dock, kind="trial-dock")
    field.register("dock", kind="trial-dock", reports=True, paused=True)
    field.register("dock", kind="bike-dock", reports=True, paused=True)
    if not CONTROL:
        field.write("DELETE", "/v1/kinds/trial-dock")
    paused = now()

    def reports():
        return sum(at > paused and what == "report" for at, what in dock.contacts)

    while dock.arms and reports() < 3 and now() < paused + 4500:
        for held in list(dock.arms.values()):
            dock.value = 7 if held["side"][0] else 2
        skip(100)
    print(f"Paused at {paused:.0f}. Contacts: {show(dock.contacts)}. Arms left: {len(dock.arms)}")
    reports() or give_up("the device never reported")
    raise SystemExit(reports() > 2)
