#!/usr/bin/env python3
"""When disks of one size fill together, every server fails /readyz, though all of them still search and write.

Promises: P56 and P67 (docs/operating/proxies.md: "When all disks fill together, the servers stay in service, because
searches still work").

Steps: three servers, each on a small file system of its own, hold 20,000 sensors. Other files leave each disk a
little less room than the shard's snapshot takes. Sensors go on being changed until each server's snapshot is due,
and then slowly.
Expected: some server passes /readyz for as long as searches are complete.
Got: all three give 503 for the 40 s that are watched, while each gives complete answers and saves writes.
deploy/haproxy.cfg and the Helm chart go by /readyz, so apps reach no server. With --control the disks keep their room.
With --lone there is one server, whose disk is wholly full. It fails /readyz too, though no other could do better.

Cause: ClusterRoutes.readiness fails if LocalReplicas.isDiskFull and not isAnotherDiskFull. The first counts a refused
snapshot (SnapshotFiles.isFailing), which is what a filling disk refuses first. The second hears only the envelopes'
`cannot_store`, which Replica.cannotStore does not set for that until the log stalls or the tail is full.
It needs root, for tmpfs in a mount namespace of its own.
"""

import os
import subprocess
import sys
import time

from rig import Rig, until

CONTROL, LONE = "--control" in sys.argv, "--lone" in sys.argv
SEARCH = "/v1/search?kind=bike-dock&gte=0&mode=count&wait_ms=0"

if not os.environ.get("IN_OWN_MOUNTS"):
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        print("The set-up failed: it needs root and unshare")
        sys.exit(2)
    os.environ["IN_OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])


class SmallDisks(Rig):
    def disk(self, n):
        return f"{self.folder}/data{n}"

    def create(self):
        for n in self.servers:
            os.mkdir(self.disk(n))
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", self.disk(n)]).returncode:
                print("The set-up failed: it cannot mount a tmpfs")
                sys.exit(2)
        super().create()

    def __exit__(self, *_):
        self.kill(*self.processes)
        for n in self.servers:
            subprocess.run(["umount", self.disk(n)])
        super().__exit__()

    def largest_snapshot(self):
        return max((f.stat().st_size for f in os.scandir(self.disk(1)) if f.name.startswith("snap")), default=0)

    def leave(self, room):
        for n in self.servers:
            state = os.statvfs(self.disk(n))
            with open(self.disk(n) + "/other-files", "ab", buffering=0) as file:
                file.write(bytes(max(0, state.f_bavail * state.f_frsize - room)))


def docks(first, count):
    return [
        {"id": f"d{i % 20000}", "kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": i % 20000 / 1e5}
        | {"attributes": {key: os.urandom(50).hex() for key in "abcd"}}
        for i in range(first, first + count)
    ]


def look(rig):
    return (
        [rig.call("GET", "/readyz", server=n)[0] for n in rig.servers],
        [rig.call("GET", SEARCH, server=n)[1].get("complete") for n in rig.servers],
        [rig.call("POST", "/v1/sensors", docks(n, 1), server=n, timeout=3)[0] for n in rig.servers],
    )


def are_all_named(rig):
    named = str([each["what"] for each in rig.must("GET", "/v1/status")["problems"] if "full or" in each["what"]])
    return all(f"s{n}" in named for n in rig.servers)


def watch(rig):
    """Gives the share of looks in which all servers could search and none was ready."""
    began, looks = time.time(), []
    while time.time() - began < 40:
        looks.append(look(rig))
        if looks[-2:-1] != looks[-1:]:
            print("{:3.0f} s: /readyz {}, complete {}, writes {}".format(time.time() - began, *looks[-1]))
        time.sleep(1)
    return sum(200 not in ready and all(complete) for ready, complete, _ in looks) / len(looks)


with SmallDisks(1 if LONE else 3, heap="400m") as rig:
    for first in range(0, 20000, 2000):
        rig.must("POST", "/v1/sensors", docks(first, 2000))
    until(lambda: rig.largest_snapshot() > 7e6, "a snapshot of the shard", 60)
    time.sleep(2)
    if not CONTROL:
        rig.leave(0 if LONE else int(0.9 * rig.largest_snapshot()))
    for step in range(0 if LONE else 30):
        if are_all_named(rig):
            break
        rig.must("POST", "/v1/sensors", docks(200 * step, 200))
        time.sleep(1)
    share = watch(rig)
    if not CONTROL and not are_all_named(rig):
        print("The set-up failed: not every disk filled")
        sys.exit(2)
    print("BROKEN:" if share > 0.5 else "Held:", f"in {share:.0%} of the looks all could search and none was ready")
    sys.exit(1 if share > 0.5 else 0)
