#!/usr/bin/env python3
"""Beside a shard with no majority, putting a push key that changes nothing says that its secret has ended, and prints a false one.

Promise: docs/reference/limits.md has only a key that "is revoked or gets a new secret" wait for the shards, and says of
that 503 that the change "is in force all the same".

Steps: five servers, three copies. Two holders of one shard are killed; the metadata keeps its majority. A provisioning script
runs `keys put feed --push g` again, with no --new-secret. --control kills no server.

Got: after about 35 s, "the key's old secret has ended", and a secret on stdout with "If it got a new secret, that is the one
printed here". The printed one gets a 401, and the old one still works. So an operator who believes it locks the source out.

Cause: KeyWriter.change waits when key.equals(old), as that may be a repeat, and MetadataAdmin.endPushes has one text for all.
"""

import sys
import time

from rig import Rig, until

with Rig(5, "400m") as rig:
    rig.add_gateway()
    rig.must("PATCH", "/v1/settings", {"replicas": 3})
    rig.must("POST", "/v1/sensors", [{"id": "d", "kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": 0}])
    secret = rig.must("PUT", "/v1/keys/feed", {"push": "g", "queries_per_s": 10})["secret"]
    shard = until(
        lambda: next(
            (g for g in rig.must("GET", "/v1/status")["groups"] if g["sensors"] and len(g["members"]) == 3), 0
        ),
        "three copies",
    )
    if "--control" not in sys.argv:
        rig.kill(*[int(name[1:]) for name in shard["members"] if name != "s1"][:2])
        time.sleep(6)
    code, said = rig.command("keys", "put", "feed", "--push", "g")
    print("exit", code, said)

    def status(key):
        return rig.call("GET", "/v1/kinds", headers={"X-Api-Key": key})[0]

    print("old secret:", status(secret), "printed:", [status(word) for word in said.split() if word.startswith("hbk_")])
    sys.exit(int("has ended" in said and status(secret) == 200))
