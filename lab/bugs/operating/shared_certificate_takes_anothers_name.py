#!/usr/bin/env python3
"""A server on `init`'s certificate takes up another server's files, is cut off, and then refuses its own until it
restarts.

Promise: P72 (new files apply within 3 s; unusable files leave the old in force).

Steps: two servers run on the shared certificate. While giving each its own, the operator copies s1's files to s2,
and puts that right a few seconds later. s1 is then restarted, so that the connections are made anew.
Expected: s2 keeps its old files, and then takes its own, as with --control, in which s2 starts on a certificate with
its name.
Got: s2 takes s1's, which it would refuse at a start. It then refuses its own as "another server's", and the cluster
does not heal.

Cause: Credentials.reload checks the new name against the loaded certificate's, which is null for the shared one, and
not against the process's own name. The same holds for gateways.
"""

import shutil
import time

from restores import CONTROL, run, verdict
from rig import Rig


class Own(Rig):
    def create(self):
        for name, out in (("s1", "for-s1"), ("s2", "for-s2"), ("s2", "earlier")):
            run(self, "credentials", "issue", "server", name, "--out", out)
        self.give("earlier" if CONTROL else "credentials")
        super().create()

    def give(self, source):
        shutil.copytree(f"{self.folder}/{source}", self.folder + "/at-s2", dirs_exist_ok=True)

    def start(self, n, *more):
        super().start(n, *more, *["--credentials", "at-s2"] * (n == 2))


with Own(2, "300m") as rig:
    for source in ("for-s1", "for-s2"):
        rig.give(source)
        time.sleep(7)
    rig.kill(1)
    rig.start(1)
    end = time.time() + 90
    while (health := rig.call("GET", "/v1/status")[1].get("health")) != "healthy" and time.time() < end:
        time.sleep(1)
    print("".join(line for line in open(rig.folder + "/2.log") if "credentials in" in line), end="")
    verdict([] if health == "healthy" else [f"the cluster is {health}, 90 s after every server had its right files"])
