#!/usr/bin/env python3
"""Writes that wait through a forced recovery take lost sensors for unknown ones, and get a 200.

Promises: P62, P44 (`existed` and `change` are true; fields left out keep their values), P4, and
docs/operating/runbooks/missing-sensors.md (removing a missing sensor, or registering it without every field, gets a 409).

Steps: nine servers, `replicas=3`, docks that are marked out of service, and a backup. The three holders of the docks' shard are lost,
while the metadata and the directory keep their majorities. While `servers recover` runs, a job keeps removing some docks, and
registering others again without `out_of_service`. Then the backup is restored.

Expected, as with --control, where the same writes come after the recovery: 409s, and the restore brings every dock back as it was.
Got: see the output. A removal gets a 200 with `existed: false`, and the restore brings that dock back.

Cause (from reading): MissingSensors goes by the loss in the metadata, which is recorded only at the recovery's end. A write that gets
through once the empty shard has a leader, and before that, finds no sensor and no loss.
"""

import collections
import sys
import threading
import time

from rig import Rig, until

CONTROL = "--control" in sys.argv
KINDS, COUNT = [f"dock-{n}" for n in range(10)], 150


class Small(Rig):
    def start(self, n, *more):
        super().start(n, "--directory-partitions", "1", *more)


def choose():
    groups = rig.heal()["groups"]
    vital = [set(group["members"]) for group in groups if group["holds"] in ("map", "directory")]
    shards = [group for group in groups if group["holds"] in KINDS]
    if all(len(group["members"]) == 3 for group in shards):
        return next((g for g in shards if all(2 * len(v - set(g["members"])) > len(v) for v in vital)), None)


def dock(**more):
    return {"kind": shard["holds"], "lat": 51.5, "lon": -0.12, "reads_per_hour": 0, **more}


def send(id):
    method, body = ("DELETE", None) if id[0] == "d" else ("PUT", dock())
    replies[id] = rig.call(method, "/v1/sensors/" + id, body, server=left)


with Small(9, "250m") as rig:
    rig.must("PATCH", "/v1/settings", {"replicas": 3})
    for kind in KINDS:
        rig.must("PUT", "/v1/kinds/" + kind, {"unit": "bikes", "family": "count", "min": 0, "max": 100})
    shard = until(choose, "a shard that can be lost alone", 40)
    lost = [int(name[1:]) for name in shard["members"]]
    left = next(n for n in rig.servers if n not in lost)
    ids = [f"{what}{n}" for n in range(COUNT) for what in "dp"]
    rig.must("POST", "/v1/sensors", [dock(id=id, out_of_service=True) for id in ids])
    print(rig.command("backup", "all.jsonl.gz"))
    rig.kill(*lost)
    time.sleep(12)
    words = "servers", "recover", "--lost", ",".join(shard["members"])
    said, replies, threads = [], {}, []
    recovery = threading.Thread(target=lambda: said.append(rig.command(*words, server=left)))
    recovery.start()
    if CONTROL:
        recovery.join()
    for id in ids:
        threads.append(threading.Thread(target=send, args=(id,)))
        threads[-1].start()
        time.sleep(0.04 if recovery.is_alive() else 0.002)
    for thread in *threads, recovery:
        thread.join()
    print("recover:", said[0][0], said[0][1][-260:])
    if said[0][0]:
        sys.exit(2)
    print(collections.Counter((id[0], s, r.get("existed"), r.get("change")) for id, (s, r) in replies.items()))
    code, text = rig.command("restore", "all.jsonl.gz", server=left)
    print("restore:", code, text[-260:])
    saved = {id: rig.call("GET", "/v1/sensors/" + id, server=left) for id in ids if replies[id][0] == 200}
    back = [id for id, (status, _) in saved.items() if id[0] == "d" and status == 200]
    reset = [id for id, (status, state) in saved.items() if id[0] == "p" and not state.get("out_of_service")]
    print(f"Removed with a 200, and back: {len(back)}. No longer marked out of service: {len(reset)}.")
    sys.exit(1 if back or reset else 0)
