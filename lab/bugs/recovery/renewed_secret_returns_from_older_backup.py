#!/usr/bin/env python3
"""`keys restore` brings back a secret that was renewed here under a name which the given backup lacks.

Promises: P85 (a restore revives no key revoked here) and P87 (renewing ends every key with that secret).

Steps, in a new cluster:
 1. Monday's backup has `app`. Tuesday's also has its secret as `alias`. Restore `alias` from Tuesday's, give it a new
    secret, and run `keys restore monday --all`.
 2. The backup has `web`. Put its secret's hash by hand as `stopgap`, give that a new secret, and run `keys restore --all`.
Expected: neither old secret works, as with --control, which revokes `alias` and `stopgap` in place of renewing them.

Cause: a new secret overwrites the key's entry, so no record has the old hash. KeyWriter.wasRevoked then goes only by the
names that this backup has for the secret.
"""

import hashlib
import time

from common import CONTROL, SEARCH, Cluster, give_up, verdict

with Cluster(1) as rig:

    def working():
        time.sleep(1.5)
        return [name for name in secrets if rig.call("GET", SEARCH, headers={"X-Api-Key": secrets[name]})[0] == 200]

    def name_again(name, other):
        digest = hashlib.sha256(secrets[name].encode()).hexdigest()
        rig.must("PUT", f"/v1/keys/{other}", {"queries_per_s": 10, "secret_hash": digest})

    secrets = {name: rig.must("PUT", f"/v1/keys/{name}", {"queries_per_s": 10})["secret"] for name in ("app", "web")}
    rig.run("backup", "monday.jsonl.gz")
    name_again("app", "alias")
    rig.run("backup", "tuesday.jsonl.gz")
    rig.start_anew()
    rig.run("restore", "tuesday.jsonl.gz", "--old-cluster-stopped")
    rig.run("keys", "restore", "tuesday.jsonl.gz", "alias")
    name_again("web", "stopgap")
    if len(working()) != 2:
        give_up("a secret does not work")
    for name in "alias", "stopgap":
        if CONTROL:
            rig.must("DELETE", f"/v1/keys/{name}")
        else:
            rig.must("PUT", f"/v1/keys/{name}", {"queries_per_s": 10, "new_secret": True})
    if working():
        give_up("an old secret still works")
    print(*rig.command("keys", "restore", "monday.jsonl.gz", "--all"))
    verdict([f"the ended secret of {name} works again" for name in working()])
