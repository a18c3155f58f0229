#!/usr/bin/env python3
"""`credentials retire` exits with 0 and no warning, though it cuts off every machine on a certificate that `init` made.

Promises: P72 and P150 (`credentials retire --help`: only --force retires "even if that cuts some off").

Steps: the server has its own certificate, and the gateway the shared one. Add an authority, renew the server's
certificate, retire the old authority, and copy `ca.pem` as the command says.
Expected: a refusal that names the gateways, as with --control, in which the gateway has a certificate of its own.
Got: exit 0. The gateway is cut off, and no sensor is read.

Cause: CredentialsCommand.retire leaves out identities with no name, even if the new authority has issued nothing to
their role.
How often: 2 of 2 runs.
"""

import shutil
import time

from common import CONTROL, Cluster, verdict
from rig import until

STRICT = "/v1/search?kind=bike-dock&gte=5&confidence=1&wait_ms=2000"


class OwnCertificate(Cluster):
    """The server has a certificate of its own. The gateway uses the one that `init` made."""

    def start(self, n, *more):
        self.run("credentials", "issue", "server", "s1", "--out", "s1")
        shutil.copy(self.folder + "/credentials/operator.token", self.folder + "/s1")
        shutil.copytree(self.folder + "/credentials", self.folder + "/g")
        if CONTROL:
            self.run("credentials", "issue", "gateway", "g", "--out", "g-own")
            shutil.copytree(self.folder + "/g-own", self.folder + "/g", dirs_exist_ok=True)
        super().start(n, "--credentials", "s1")

    def _spawn(self, name, *words):
        super()._spawn(name, *words, *["--credentials", "g"] * (name == "g"))


with OwnCertificate(1) as rig:

    def spread():
        for machine in ("s1", "g"):
            shutil.copy(rig.folder + "/credentials/ca.pem", f"{rig.folder}/{machine}")
        time.sleep(5)

    def label(id):
        rig.must("PUT", "/v1/sensors/" + id, {"kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": 0.1})
        return rig.rows(1, STRICT)[id]["label"]

    rig.start_gateway({"a": 7, "b": 7})
    until(lambda: label("a") == "verified-match", "a first read", 30)
    rig.run("credentials", "new-authority")
    spread()
    rig.run("credentials", "issue", "server", "s1", "--out", "s1-new")
    shutil.copytree(rig.folder + "/s1-new", rig.folder + "/s1", dirs_exist_ok=True)
    time.sleep(5)
    code, said = rig.command("credentials", "retire")
    print(f"`credentials retire` exits with {code}: {said}")
    if code:
        verdict([])
    spread()
    labels = {label("b") for _ in range(10) if not time.sleep(1)}
    print(labels, rig.status().get("problems"))
    verdict(["the gateway was cut off with no refusal"] * (not rig.contacts["b"]))
