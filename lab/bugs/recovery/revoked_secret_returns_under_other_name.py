#!/usr/bin/env python3
"""`keys restore` brings back a secret that was ended in the new cluster, if the backup has it under a second name.

Promises: P85 (a restore revives no key revoked here) and P87 (revoking or renewing ends every key with that secret).

Steps: the backup has one secret under the names `app` and `alias`. In a new cluster,
 1. revoke `app`, create a new key `app` for its owner, and run `keys restore --all`;
 2. with another pair, restore `web` alone, give it a new secret, and run `keys restore --all`.
Expected: neither old secret works, as with --control, which only revokes `app` and `web`.

Cause: KeyWriter.wasRevoked counts another name as revoked only while that has no key, and a new secret leaves no deleted entry.
"""

import hashlib
import time

from common import CONTROL, SEARCH, Cluster, give_up, verdict

with Cluster(1) as rig:

    def status_for(secret):
        time.sleep(1.5)
        return rig.call("GET", SEARCH, headers={"X-Api-Key": secret})[0]

    secrets = {}
    for name, alias in ("app", "alias"), ("web", "web-alias"):
        secrets[name] = rig.must("PUT", f"/v1/keys/{name}", {"queries_per_s": 10})["secret"]
        digest = hashlib.sha256(secrets[name].encode()).hexdigest()
        rig.must("PUT", f"/v1/keys/{alias}", {"queries_per_s": 10, "secret_hash": digest})
    rig.run("backup", "b.jsonl.gz")
    rig.start_anew()
    rig.run("restore", "b.jsonl.gz", "--old-cluster-stopped")
    print("Revoking app:", *rig.command("keys", "revoke", "app"))
    print(rig.run("keys", "restore", "b.jsonl.gz", "web"))
    if status_for(secrets["web"]) != 200:
        give_up("the restored key gets", status_for(secrets["web"]))
    if CONTROL:
        rig.must("DELETE", "/v1/keys/web")
    else:
        rig.must("PUT", "/v1/keys/app", {"queries_per_s": 10})
        rig.must("PUT", "/v1/keys/web", {"queries_per_s": 10, "new_secret": True})
    if 200 in map(status_for, secrets.values()):
        give_up("an old secret works already")
    print(*rig.command("keys", "restore", "b.jsonl.gz", "--all"))
    verdict(
        [f"the ended secret of {name} works again" for name, secret in secrets.items() if status_for(secret) == 200]
    )
