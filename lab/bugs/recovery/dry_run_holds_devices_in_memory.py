#!/usr/bin/env python3
"""`import --dry-run` runs out of memory on a sound file of shared devices that is sorted by kind, and exits with 3, as if
it had only refused some rows.

Promises: P45 and P150 (3 is for refused rows).

Steps: 300,000 posts each have a dock and an air monitor. The file lists the docks first. Run a dry run with a heap of
100 MB. With a million posts, 400 MB run out in the same way.
Expected: exit 0, as with --control, in which each post's rows are side by side.
Got: an OutOfMemoryError, no report, and exit 3.

Cause: DeviceRows holds each whole row until its device's last has come, with no bound. The JVM's exit code for
-XX:+ExitOnOutOfMemoryError is 3.
"""

import os
import subprocess

from common import CONTROL, NEW, Cluster, give_up, verdict
from rig import BASE

with Cluster(1, "600m") as rig:
    rig.add_gateway()
    rows = [(n, kind) for kind in ("bike-dock", "air-monitor") for n in range(300_000)]
    rig.write(
        "posts.csv",
        "id,kind,lat,lon,name,device,reads_per_hour\n"
        + "".join(
            f"{kind}-{n},{kind},{51 + n % 1000 / 1e4:.4f},{0.1 + n // 1000 / 1e4:.4f},Post number {n},post-{n},15\n"
            for n, kind in (sorted(rows) if CONTROL else rows)
        ),
    )
    done = subprocess.run(
        [NEW, "import", "posts.csv", "--gateway", "g", "--dry-run", "--url", f"http://127.0.0.1:{BASE + 1}"],
        cwd=rig.folder,
        env={**os.environ, "JAVA_OPTS": "-Xmx100m", "HARBINGER_TOKEN": rig.token},
        capture_output=True,
        text=True,
    )
    print(done.stdout)
    if done.returncode and "OutOfMemory" not in done.stdout + done.stderr:
        give_up(done.stderr[-500:])
    verdict([f"the dry run exits with {done.returncode}"] * bool(done.returncode))
