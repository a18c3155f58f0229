#!/usr/bin/env python3
"""An armed CoAP device gets over 30 contacts in an hour if its gateway dies while arming it, and comes back on
another address.

Promise: P3 and P39 (docs/reference/contact-budget.md: an arm is abandoned if "its gateway has come back with another
CoAP address, port or key"). journal/bugs/gateway-endpoint-change.md foresees it; the manual and known issues do not.

Steps: the gateway is killed just as a dock receives its first arm. It restarts with another --coap-host. `reports`
is switched off, and an app keeps the dock busy. When it next crosses the threshold it reports, and some tries are
lost.

Expected: 25 reads an hour. Got: all 30, and the report's tries on top.

Cause: the endpoint comes only with the outcome, so Origin.endpoint stays 0, which ArmBudgets.closed takes for "the
same".

It showed in 2 of 2 runs (32 and 33 contacts).
--control kills the gateway after the arm's outcome is saved. It takes about 5 minutes.
"""

from field import CONTROL, Field, arm, busy_hour, give_up

with Field() as field:
    dock = field.device("dock")
    field.list_devices({"dock": dock.coap})
    field.gateway()
    if not CONTROL:
        dock.on_contact = lambda what: what == "arm" and field.kill("g")
    field.register("dock", reports=True)
    if CONTROL:
        arm(field, dock)
    field.search_until(lambda: dock.arms, 3000) or give_up("the device was not armed")
    dock.on_contact = lambda what: None
    field.kill("g")
    field.register("dock", reports=False)
    field.gateway("--coap-host", "127.0.0.2")
    raise SystemExit(busy_hour(field, dock) > 30)
