#!/usr/bin/env python3
"""A restore takes 5 reads an hour for good from every HTTP device, though the manual says that it gives up nothing.

Promises: P33 (a bucket that gains a read every 130 s) and P64. docs/reference/contact-budget.md, "After a lost
history": "One whose gateway names no `endpoint` for it, such as an HTTP device" gives up "Nothing".

Steps: an HTTP dock without `reports`, behind the reference gateway, is backed up and restored into a new cluster. Once
its first reads are over, an app asks for it for an hour.
Expected: 27 or 28 reads, as with --control, which registers it in the new cluster instead.
Got: 22 or 23, which is a budget of 25. Nothing in the sensor's state shows why.

Cause: the first probe after a lost ledger carries a cancel, for which DeviceRadio names HTTP_ENDPOINT (2).
ArmBudgets.closed takes any endpoint but 0 for a device that can be armed, and sets UnseenArm.RESERVED. The tests'
radio gives 0 for HTTP. It takes two minutes.
"""

from field import CONTROL, Field, give_up, now, show, skip

with Field() as field:
    dock = field.device("dock")
    field.list_devices({"dock": dock.http})
    field.gateway()
    field.register("dock")
    field.command("backup", "b.gz")[0] and give_up("no backup")
    field.start_anew()
    if CONTROL:
        field.add_gateway()
        field.register("dock")
    else:
        field.command("restore", "b.gz", "--old-cluster-stopped")[0] and give_up("no restore")
    end = now() + 1200 + 3600
    while now() < end:
        dock.value = 6 + len(dock.contacts) % 5
        field.search()
        field.search()
        skip(min(60, end - now()))
    reads = sum(at >= end - 3600 for at, _ in dock.contacts)
    print("All contacts:", show(dock.contacts))
    print("The last hour has", reads, "reads. The sensor:", field.call("GET", "/v1/sensors/dock")[1])
    if reads < 18:
        give_up("the device was hardly read")
    raise SystemExit(reads < 26)
