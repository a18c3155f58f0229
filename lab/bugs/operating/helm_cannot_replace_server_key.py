#!/usr/bin/env python3
"""Under the Helm chart, a leaked server key cannot be shut out, and following the manual stops the cluster.

Promises: P72 (revoked peers are dropped), P155, and certificates.md, "Shut out a leaked key".

Steps: as under the chart, all three servers read one folder (the secret), which has the server.pem that `init` made.
The operator follows the manual: `credentials revoke server --shared`, copies ca.pem to the secret, and issues a new
certificate. No command issues one that all pods can use, and the chart has room for only one, so it is s1's.
The manual's check comes next: wait 20 s, and see that `status` is healthy. Then the pods restart.
Expected: the cluster goes on under the new certificate.
Got: the other servers keep the old files, with the revoked key in force, and then exit at every start.
With --control each server has a folder of its own, and gets its own certificate.

Cause: only Issuer.create makes a certificate with no name, and statefulset.yaml gives every pod --credentials of one
secret. "Replace the authority" has the same dead end.
"""

import os
import shutil
import sys
import time

from common import give_up
from rig import Rig

CONTROL = "--control" in sys.argv


class Pods(Rig):
    def secret_of(self, n):
        return f"{self.folder}/secret{n if CONTROL else ''}"

    def start(self, n, *more):
        if not os.path.exists(self.secret_of(n)):
            os.mkdir(self.secret_of(n))
            for name in ("ca.pem", "server.pem", "operator.token"):
                shutil.copy(f"{self.folder}/credentials/{name}", self.secret_of(n))
        super().start(n, "--credentials", self.secret_of(n), *more)

    def run(self, *words):
        code, said = self.command(*words)
        if code:
            give_up(words, said)


with Pods(3, heap="250m") as pods:
    pods.run("credentials", "revoke", "server", "--shared")
    for n in pods.servers:
        shutil.copy(pods.folder + "/credentials/ca.pem", pods.secret_of(n))
    shared = not CONTROL and pods.command("credentials", "issue", "server", "--shared", "--out", "new1")[0] == 0
    for n in pods.servers if CONTROL else [1]:
        if not shared:
            pods.run("credentials", "issue", "server", f"s{n}", "--out", f"new{n}")
        shutil.copy(f"{pods.folder}/new{n}/server.pem", pods.secret_of(n))
    time.sleep(20)
    for n in pods.servers:
        with open(f"{pods.folder}/{n}.log") as log:
            print(f"s{n}:", [line for line in log if " credentials in " in line][-1].strip())
    print("status at s2:", pods.command("status", server=2)[1].splitlines()[0])
    pods.kill(*pods.servers)
    for n in pods.servers:
        pods.start(n)
    time.sleep(15)
    exited = [n for n in pods.servers if pods.processes[n].poll() is not None]
    for n in exited:
        with open(f"{pods.folder}/{n}.log") as log:
            print(f"BROKEN: s{n} exits at its start:", log.readlines()[-1].strip())
    if not exited:
        pods.heal()
        print("Held")
    sys.exit(1 if exited else 0)
