#!/usr/bin/env python3
"""An armed CoAP device gets over 30 contacts in an hour after its `url` is changed to http://, since its arm is
taken for ended.

Promise: P3, P34 and P39 (docs/reference/contact-budget.md: "Half of the budget stays reserved until the sensor
itself confirms that its arm is cancelled", and an arm is abandoned, at 5 reads an hour, if its gateway has "another
URL for the sensor").

Steps, with no fault of a server or gateway: a dock speaks CoAP and HTTP, and is armed over CoAP. The operator
changes its row in the device list to its HTTP URL. An app keeps it busy. When the dock next crosses the threshold,
it reports, and some tries are lost.

Expected: 25 reads an hour, as after a change to another CoAP URL. Got: all 30, and the report's tries on top.

Cause: DeviceRadio.transmit answers an arm or a cancel for an HTTP URL with Hold.REFUSED, without asking the device,
and CoapLink.endpoint still gives the old endpoint (or 0 after a restart). So ArmBudgets.closed abandons nothing, and
noteHeld ends the split.

It showed in 2 of 2 runs (33 and 31 contacts).
--control changes to another CoAP URL, with `reports` off. It takes about 4 minutes.
"""

from field import CONTROL, Field, arm, busy_hour

with Field() as field:
    dock = field.device("dock")
    field.list_devices({"dock": dock.coap})
    field.gateway()
    field.register("dock", reports=True)
    arm(field, dock)
    field.list_devices({"dock": dock.coap + "/v2" if CONTROL else dock.http})
    if CONTROL:
        field.register("dock", reports=False)
    raise SystemExit(busy_hour(field, dock) > 30)
