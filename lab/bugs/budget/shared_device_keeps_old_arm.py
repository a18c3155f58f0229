#!/usr/bin/env python3
"""A shared device gets over 30 contacts in an hour, since a sensor that still holds an arm may join it, and its
share is then freed.

Promise: P106, and so the brief's third (docs/sensors/shared-devices.md refuses `reports` "since a device that could
not be told to stop reporting would go on spending a share that had been freed").

Steps, with no fault of a server or gateway, and no budget lowered: `bikes` is armed. The operator switches its
`reports` off, as the refusal asks, and gives it a `device`. It is removed before its next read. An hour later `air`
gets the device's 30, and an app keeps it busy. When the bikes next cross their threshold the device reports, and
some tries are lost.

Expected: a refusal, a cancel, or a share that stays held. Got: 30 reads, and the report's tries on top.

Cause: the refusal looks at the registration's `reports`, and not at Reporting.may_hold_arm.
ShareSweeper.mayYetBeContacted looks only for an open charge. Switching `reports` off sends no cancel by itself
(UnwantedArms.tend).

It showed in 2 of 2 runs (33 and 32 contacts).
--control never arms `bikes`. It takes about 5 minutes.
"""

from field import CONTROL, Field, arm, give_up, now, show, skip, worst_hour

with Field() as field:
    post = field.device("bikes")
    field.list_devices({"bikes": post.coap, "air": post.coap + "/air"})
    field.gateway()
    field.register("bikes", reports=not CONTROL)
    if CONTROL:
        field.search_until(lambda: post.contacts, 3000)
    else:
        arm(field, post)
    field.register("bikes", reports=False)
    status = next(
        (
            s
            for _ in range(60)
            if (s := field.call("PATCH", "/v1/sensors/bikes", {"device": "quay"})[0]) not in (0, 503) or skip(5)
        ),
        0,
    )
    if status in (400, 409):
        print("A sensor that may hold an arm was refused a device")
        raise SystemExit(0)
    field.write("DELETE", "/v1/sensors/bikes")

    air = {"kind": "air-monitor", "lat": 51.5, "lon": -0.12, "gateway": "g", "device": "quay"}
    end = now() + 4200
    while field.call("PUT", "/v1/sensors/air", air)[0] != 200:
        if now() > end:
            print("The share stays held")
            raise SystemExit(0)
        skip(30)
    print(f"The share was free at {now():.0f}")

    field.search_until(lambda: False, 3400, "air", kind="air-monitor")
    post.loses_out = (
        lambda: [what for _, what in post.contacts[-4:]].count("report") and post.contacts[-1][1][:3] == "rep"
    )
    post.value = 2
    field.search_until(lambda: False, 200, "air", kind="air-monitor")
    hour = worst_hour(post.contacts)
    print("All contacts:", show(post.contacts))
    print(
        "The worst hour has", len(hour), "contacts, and", sum(what != "repeat" for _, what in hour), "without repeats"
    )
    if len(hour) < 10:
        give_up("the device was hardly read")
    raise SystemExit(len(hour) > 30)
