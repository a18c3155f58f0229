#!/usr/bin/env python3
"""After a restore that followed the manual, the old cluster boots again. Nothing fences it, for writers or for gateways.

Promises 3 and 4.
Steps: back up, and lose the cluster. A cluster on a copy of the old credentials must refuse the backup. Restore it on another
machine with new credentials and --old-cluster-stopped, which is true. The gateway must stay paused until it is restarted with
those. Later the old machine gets its power back, and can reach the gateway. Apps search on both.
Expected: at most 30 contacts in an hour, and no acknowledgement from the old cluster. With --control it stays off.
Cause: a restored cluster has another id, so the gateway's fence did not compare the two, and both had one token.
"""

import shutil

from field import CONTROL, Field, give_up, now, show, skip, worst_hour
from rig import BASE, until

with Field() as field:

    def create_on(credentials):
        with open(f"{field.folder}/{credentials}/operator.token") as file:
            field.token = file.read().strip()
        place = ["--address", f"127.0.0.1:{BASE + 12}", "--http", f"127.0.0.1:{BASE + 2}"]
        field._spawn(2, "index", "--name", "s2", "--data", credentials + "-data", "--credentials", credentials, *place)
        until(lambda: field.call("POST", "/v1/cluster", server=2)[0] in (200, 409), "the new cluster")
        until(lambda: field.call("GET", "/v1/status", server=2)[1].get("health") == "healthy", "its health")

    def restore():
        code, said = field.command("restore", "b.gz", "--old-cluster-stopped", server=2)
        print(said)
        return code

    dock = field.device("dock")
    field.list_devices({"dock": dock.http})
    field.gateway()
    field.register("dock")
    field.must("PATCH", "/v1/settings", {"app_reads_per_hour": 30})
    field.command("backup", "b.gz")[0] and give_up("no backup")
    field.kill(1)
    faults, running, old_token = [], [2], field.token

    notes = shutil.ignore_patterns("created-*", "generation-*")
    shutil.copytree(field.folder + "/credentials", field.folder + "/copy", ignore=notes)
    create_on("copy")
    if restore() != 1 or field.call("GET", "/v1/sensors/dock", server=2)[0] != 404:
        faults.append("a cluster with the old credentials took the backup")
    field.kill(2)

    field.command("init", "--dir", "new")
    create_on("new")
    restore() and give_up("no restore")
    if not field.must("GET", "/v1/gateways/g", server=2)["paused"]:
        faults.append("the gateway was resumed while it had the old credentials")
    field.restart_gateway("g", "--credentials", "new")
    restore() and give_up("no second restore")
    if not CONTROL:
        field.start(1)
        running.append(1)
        old = {"Authorization": "Bearer " + old_token}
        until(lambda: field.call("GET", "/v1/sensors/dock", headers=old)[0] == 200, "the old cluster", 60)
        late = {"kind": "air-monitor", "lat": 51.5, "lon": 0, "reads_per_hour": 0}
        if field.call("PUT", "/v1/sensors/late", late)[0] == 200:
            faults.append("the old cluster acknowledged a write with the current token, which the new one lacks")
    end = now() + 3500
    while now() < end and len(dock.contacts) <= 30:
        for _ in range(3):
            for server in running:
                field.search("&wait_ms=500", server=server, **({"headers": old} if server == 1 else {}))
        skip(65)
    hour = worst_hour(dock.contacts)
    print("Contacts:", show(dock.contacts))
    len(hour) > 10 or give_up("the device was hardly read")
    faults += [f"{len(hour)} contacts in {hour[-1][0] - hour[0][0]:.0f} s"] * (len(hour) > 30)
    print("\n".join("BROKEN: " + fault for fault in faults) or f"Held, with {len(hour)} contacts")
    raise SystemExit(1 if faults else 0)
