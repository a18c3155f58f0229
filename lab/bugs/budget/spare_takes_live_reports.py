#!/usr/bin/env python3
"""A spare cluster that tests a backup takes the live cluster's reports off their gateway, so an empty dock goes on matching.

Promises: P64 (docs/operating/backup.md: on a spare the gateways are paused, "so it answers from forecasts and contacts no sensor"),
and P31. gateway.proto has a gateway keep a report until a server has saved it.

Steps:
  1. The live cluster arms a dock with 20 bikes, and is backed up.
  2. The backup is restored on a spare with the same credentials, without --old-cluster-stopped.
  3. The live server restarts. Meanwhile the dock empties, and reports that.

Expected, as with --control, which leaves out step 2: the live cluster gets the report from the gateway, and rejects the dock.
Got: the live cluster never hears of the report, and takes the arm's silence for evidence.

Cause: GatewayLink.watch and send do not look at `closed`, so a leader watches a paused gateway. Arming.cross finds the other
cluster's report ORPHANED, and GatewayLink.saved tells the gateway that it is saved, and to drop its arm.
"""

import time

from field import CONTROL, Field, arm, give_up, now, skip
from rig import BASE, until

SEARCH = "/v1/search?kind=bike-dock&gte=5&reject_below=0"

with Field() as field:
    dock = field.device("dock", 20)
    field.list_devices({"dock": dock.coap})
    field.gateway()
    field.register("dock", reports=True)
    for _ in range(30):
        field.search()
    arm(field, dock)
    field.command("backup", "monday.jsonl.gz")[0] and give_up("the backup failed")

    field._spawn(
        2, *f"index --name spare --data data2 --address 127.0.0.1:{BASE + 12} --http 127.0.0.1:{BASE + 2}".split()
    )
    until(lambda: field.call("POST", "/v1/cluster", server=2)[0] == 200, "the spare")
    until(lambda: field.call("GET", "/v1/status", server=2)[1].get("health") == "healthy", "the spare's health")
    if not CONTROL:
        field.command("restore", "monday.jsonl.gz", server=2)[0] and give_up("the restore failed")
        print("On the spare:", field.must("GET", "/v1/gateways/g", server=2))

    held = next(iter(dock.arms.values()))
    skip(held["said"] + held["c.pmin"] - now())
    time.sleep(15)
    if dock.contacts[-1][0] > held["said"] + 1 or not dock.arms:
        give_up(f"the arm did not last: {dock.contacts}")
    field.kill(1)
    dock.value = 0
    until(lambda: dock.contacts[-1][1] == "report", "the report", 10)
    time.sleep(3)
    field.start(1)
    field.heal()
    time.sleep(15)

    answer = field.must("GET", SEARCH)
    row = answer["candidates"][0]
    print("The dock is empty. Its contacts:", [(round(at), what) for at, what in dock.contacts])
    print("The live cluster: complete", answer["complete"], row)
    print("Its list:", field.must("GET", "/v1/sensors/dock/contacts"))
    raise SystemExit(1 if row["reading"]["value"] != 0 else 0)
