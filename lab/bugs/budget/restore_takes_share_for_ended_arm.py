#!/usr/bin/env python3
"""A restore takes a sensor's whole budget on a shared device, if one of its sensors once had `reports`.

Promise: P63 and P64 (a backup has every sensor, and a restore gives it back), and P124 (only shares over 30 are
refused).

Steps, with no fault: a CoAP dock is registered with `reports`. The device does not support Observe, and answers the arm
as a plain read. The operator switches `reports` off, and declares the station's three sensors as one `device`, with 10
reads each. That is accepted. The cluster is backed up, and restored into a new one.

Expected: three sensors with 10 reads an hour. Got: one has 0, and is never read again.

Cause: ArmBudgets.placed keeps the endpoint of an arm that has provably ended, and switching `reports` off does not
clear it. LostLedgers saves it as `arm_endpoint`, and restores it as a live arm. ShareClaims.needed then claims 11
for that sensor, which crowds out another.

--control never switches `reports` on.
"""

import os
import time

os.environ["SPEED"] = "1"
from field import ACK, CON, CONTROL, NON, Field, content, give_up, parse  # noqa: E402

IDS = ["bikes", "ebikes", "racks"]

with Field() as field:
    station = field.device("bikes")
    observes = []

    def answer_plainly(data, source):
        kind, code, mid, token, options = parse(data)
        if code == 1:
            observes.extend(value for number, value in options if number == 6)
            station.note("read")
            station.send(content(ACK if kind == CON else NON, mid, token, None, station.value), source)

    def budgets():
        return {id: field.must("GET", "/v1/sensors/" + id)["reads_per_hour"] for id in IDS}

    station.receive = answer_plainly
    field.list_devices({id: f"{station.coap}/{id}" for id in IDS})
    field.gateway()
    field.register("bikes", reports=not CONTROL)
    field.search_until(lambda: station.contacts if CONTROL else observes, 200) or give_up("no arm was sent")
    time.sleep(2)
    field.register("bikes", reports=False)
    for id in IDS:
        field.register(id, device="station", reads_per_hour=10)
    print("Before:", before := budgets())
    code, said = field.command("backup", "backup.gz")
    if code:
        give_up(said)
    field.start_anew()
    print("The restore:", *field.command("restore", "backup.gz", "--old-cluster-stopped"))
    print("After:", after := budgets())
    raise SystemExit(after != before)
