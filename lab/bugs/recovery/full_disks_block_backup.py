#!/usr/bin/env python3
"""Once most disks are full, no backup can be taken, though searches are still complete.

Promises: P63 and P67. journal/what-a-backup-covers.md says "A backup must work when disks are full", and
runbooks/disk-full.md that "servers of one size tend to fill together". No page of the manual promises it in so many
words.

Steps: two of three disks fill (a limit on the size of files stands for that), and one write is refused. Run `backup`.
Expected: a backup, as on a lone server with a full disk, and as with --control, which fills one disk.
Got: exit 1 after 38 s, "group 1 cannot go on; the disk is full or failing". `export` does the same.

Cause: Wholeness.require needs MetadataCache.refresh, which fails once the map's leader has given up its lead.
How often: 4 of 4 runs with two or three full disks, one of them on file systems that were really full.
"""

import resource
import time

from common import CONTROL, DOCK, Cluster, verdict

with Cluster(3) as rig:
    rig.must("POST", "/v1/sensors", [{**DOCK, "id": f"d{i}"} for i in range(100)])
    time.sleep(3)
    for n in rig.servers[: 1 if CONTROL else 2]:
        resource.prlimit(rig.processes[n].pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
    rig.call("PUT", "/v1/sensors/late", DOCK, timeout=5)
    time.sleep(10)
    print("A complete answer lists", len(rig.rows() or {}), "sensors.", rig.status().get("problems", [])[:1])
    code, said = rig.command("backup", "b.jsonl.gz")
    print(said)
    verdict([f"`backup` exits with {code}"] * bool(code))
