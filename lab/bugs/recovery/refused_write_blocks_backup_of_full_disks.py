#!/usr/bin/env python3
"""If the disks fill while sensors are being registered, no backup can be taken.

Promises: P63 and P67. runbooks/disk-full.md: "writes stop when most have [filled]. You can still take a backup then."

Steps: eight clients register sensors, and the disk fills meanwhile (a limit on the size of files stands for that).
The clients stop. Run `backup`. It uses one server; with --three, two disks of three fill.
Expected: a backup, as with --control, in which the clients stop first and one later write is refused.
Got: exit 1 after about 40 s, "the disk of s1 is full or failing", though searches are complete.

Cause: a write that was cut short leaves an intent in the directory. Directory.list goes through Resolver.resolve,
which finishes each intent that it meets, and that needs a write. In a cluster, a shard may also be left leaderless.
"""

import resource
import sys
import threading
import time

from common import CONTROL, DOCK, Cluster, verdict

with Cluster(3 if "--three" in sys.argv else 1) as rig:
    stop = threading.Event()

    def register(client):
        for n in range(10**6):
            if stop.is_set():
                return
            rig.call("PUT", f"/v1/sensors/d{client}-{n}", DOCK, timeout=5)

    def fill():
        for n in rig.servers[:2]:
            resource.prlimit(rig.processes[n].pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))

    rig.full_copies()
    clients = [threading.Thread(target=register, args=(n,)) for n in range(8)]
    for client in clients:
        client.start()
    time.sleep(3)
    if not CONTROL:
        fill()
    time.sleep(1)
    stop.set()
    for client in clients:
        client.join()
    time.sleep(3)
    fill()
    rig.call("PUT", "/v1/sensors/late", DOCK, timeout=5)
    time.sleep(10)
    print("A complete answer lists", len(rig.rows() or {}), "sensors.")
    print("The export:", *rig.command("export", "--out", "e.csv"))
    code, said = rig.command("backup", "b.jsonl.gz")
    print(said)
    verdict([f"`backup` exits with {code}"] * bool(code))
