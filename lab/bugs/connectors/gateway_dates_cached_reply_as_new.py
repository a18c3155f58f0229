#!/usr/bin/env python3
"""A reply that says that it is from a cache, and gives no age, is dated as new. So a dead device goes on matching,
with `age_s` 0.

Promise: P23 (`age_s` is never younger than the evidence), P22 (a reading has its true time) and P20
(docs/reference/search-api.md).

Steps: A dock is read through a caching nginx, which sends X-Cache-Status and, as always, no Age. The dock answers 12
once, and dies. nginx goes on serving that, marked STALE. After 40 s, an app searches with max_age_s=20. --control
turns the cache off. This needs nginx.

Expected: the dock is unchecked, as it is for "Warning: 110" with no Age. Got: a predicted match at over 0.99, with a
new `seq`, a `taken_at` of now and `age_s` 0. Each later read renews it.

Cause: HeaderAge.of gives a hit of unknown age the age 0, which keeps it from verifying but dates it by the request.

Showed: 2 of 2 runs.
"""

import shutil
import subprocess
import time

from rig import PROXY_PORT
from sources import CONTROL, DEVICE_PORT, OneServer, os, read_device, search, until, verdict, within

with OneServer() as rig:
    with open(rig.folder + "/nginx.conf", "w") as file:
        file.write(
            f"""daemon off; master_process off; pid nginx.pid; events {{}}
            http {{ access_log off; proxy_cache_path cache keys_zone=devices:1m;
              {"".join(f"{name}_temp_path temp;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))}
              server {{ listen 127.0.0.1:{PROXY_PORT}; location / {{
                proxy_pass http://127.0.0.1:{DEVICE_PORT}; proxy_cache {"off" if CONTROL else "devices"};
                proxy_cache_valid 200 2s; proxy_cache_use_stale error timeout; proxy_read_timeout 1s;
                add_header X-Cache-Status $upstream_cache_status; }} }} }}"""
        )
    nginx = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin")
    rig.processes["nginx"] = subprocess.Popen([nginx, "-p", rig.folder, "-c", "nginx.conf", "-e", "nginx.log"])
    measured = []

    def reply():
        if measured:
            time.sleep(3600)
        measured.append(time.time())
        return 12

    read_device(
        rig,
        reply,
        f"id,kind,lat,lon,url\nd1,bike-dock,51.5,-0.12,http://127.0.0.1:{PROXY_PORT}/state\n",
        "--measures-on-request",
    )

    def row():
        return search(rig, "kind=bike-dock&gte=5&max_age_s=20&wait_ms=4000")["d1"]

    until(lambda: row().get("reading"), "the first read", 60)
    time.sleep(40)
    wrong = within(15, lambda: "match" in (now := row())["label"] and now)
    print(wrong or row())
    verdict(
        wrong,
        f"the dock last measured {time.time() - measured[0]:.0f} s ago, and is {(wrong or row())['label']} under max_age_s=20",
    )
