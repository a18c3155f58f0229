#!/usr/bin/env python3
"""A server whose disk hangs never answers another write, look-up or `status`, and still passes /readyz.

Promises: P67 and P55 (docs/internals/storage.md: if "a write to the log takes over 10 s, the server refuses writes";
docs/operating/runbooks/disk-full.md: "A write that could not be saved gets an error").

Steps: three servers of four cores, a gateway and one searching app. Writes to the folder of s3 begin to block, as on
a frozen file system or a lost network volume (a shim that needs `cc`). After 30 s, s3 is sent one request of each
sort.
Expected: each gets a reply. None needs the disk of s3, whose groups have gone on without it, and with a disk that
fails at once, writes get a 200.
Got: no reply at all in 60 s, except to the search, and once not to that either. /readyz says 200, so a load balancer
goes on sending them. With --control the disk works.

Cause: CarriedTime.save, Absence.note and MetadataFile.save each block one of the `background` threads, of which
there is one for each core, and ContactAudit blocks one more every 5 s, in AuditFiles.flush. RetryDeadline.run and
MetadataAdmin.status begin on those threads, and nothing limits that wait.
How often: 2 of 2 runs. With two cores it needs no gateway (1 of 1).
"""

import concurrent.futures
import datetime
import os
import subprocess
import sys
import time

from rig import Rig, until

CONTROL = "--control" in sys.argv
THREADS = os.environ.get("THREADS", "4")
DOCK = {"kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": 0.1}
STRICT = "/v1/search?kind=bike-dock&gte=1&confidence=1&wait_ms=200"
SHIM = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(int fd) {
    char link[40], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data3/"))
        while (access("frozen", F_OK) == 0) usleep(50000);
}
ssize_t write(int fd, const void *bytes, size_t size) { hang(fd); return syscall(SYS_write, fd, bytes, size); }
int fsync(int fd) { hang(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(fd); return syscall(SYS_fdatasync, fd); }
"""


class FreezingRig(Rig):
    """Writes to the folder of s3 block while the file `frozen` exists, as on a frozen file system."""

    def start(self, n, *more):
        if n == 3:
            shim = self.folder + "/hang.so"
            if subprocess.run(f"cc -shared -fPIC -x c -o {shim} -", shell=True, input=SHIM, text=True).returncode:
                print("The set-up failed: it needs a C compiler")
                raise SystemExit(2)
            os.environ["LD_PRELOAD"] = shim
        super().start(n, "--threads", THREADS, *more)
        os.environ.pop("LD_PRELOAD", None)


with FreezingRig(3, heap="400m") as rig:
    rig.must("PUT", "/v1/sensors/d", DOCK)
    rig.start_gateway({f"r{i}": 5 for i in range(1000)})
    rig.must(
        "POST",
        "/v1/sensors",
        [{"id": id, "kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": 0.1} for id in rig.values],
    )
    until(lambda: rig.call("GET", STRICT) and len(rig.contacts) > 100, "the first reads")
    if not CONTROL:
        open(rig.folder + "/frozen", "w").close()
    until(lambda: rig.call("PUT", "/v1/sensors/e", DOCK)[0] == 200, "a write")
    for _ in range(30):
        rig.call("GET", STRICT)
        time.sleep(0.8)
    now = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    requests = [
        ("PUT", "/v1/sensors/f", DOCK),
        ("POST", "/v1/readings", [{"id": "d", "value": 1, "taken_at": now}]),
        ("POST", "/v1/sensors", [{"id": "g", **DOCK}]),
        ("DELETE", "/v1/sensors/e", None),
        ("GET", "/v1/sensors/d", None),
        ("GET", "/v1/sensors", None),
        ("GET", "/v1/search?kind=bike-dock&gte=1", None),
        ("GET", "/v1/status", None),
    ]
    with concurrent.futures.ThreadPoolExecutor(len(requests)) as pool:
        statuses = list(pool.map(lambda request: rig.call(*request, server=3, timeout=60)[0], requests))
    ready = rig.call("GET", "/readyz", server=3)[0]
    for request, status in zip(requests, statuses):
        print(*request[:2], "on s3:", status or "NO REPLY in 60 s")
    print("/readyz on s3:", ready)
    sys.exit(1 if 0 in statuses or (ready == 200 and max(statuses) >= 500) else 0)
