#!/usr/bin/env python3
"""Sensors behind a slow gateway keep a strict search from reading those behind an idle one, search after search.

Promise: P19 and docs/reference/search-api.md: with confidence=1 a search "reads sensors, as far as budgets allow",
and `reason` says why no read settled a sensor (P18).
Steps: 1,000 docks are behind a gateway of 2 reads a second, and 20 among them are behind an idle one of 50. Ten
times over, search with confidence=1 and wait_ms=4000.
Expected: the 20 are verified at once. Their budgets are full, and the app has used about 60 of its 240 saved reads.
Got: 16 of them are never contacted, and are `not-waited` after each whole wait.
Cause: Waiting.forEachDeciding stops at the scope's first 256 wants (Wants.MOST). Those that the leader has just
refused as `gateway-busy` fill the list again in each wave and each later search, since Valuation.isReadable knows
nothing of refusals. It showed in every run. With --control the slow gateway has 200 docks.
"""

import collections
import time

from common import CONTROL, Lone, place, push, register, run, search
from rig import DEVICE_PORT, PROXY_PORT, until


def check():
    slow, quick = [f"slow{n}" for n in range(200 if CONTROL else 1000)], [f"quick{n}" for n in range(20)]
    with Lone() as rig:
        rig.start_gateway(dict.fromkeys(quick, 12))
        rig.values.update(dict.fromkeys(slow, 12))
        with open(rig.folder + "/slow.csv", "w") as file:
            file.write("id,url\n" + "".join(f"{id},http://127.0.0.1:{DEVICE_PORT}/{id}\n" for id in slow))
        rig._spawn(
            "slow",
            "gateway",
            "slow",
            "--measures-on-request",
            "--devices",
            "slow.csv",
            "--address",
            f"127.0.0.1:{PROXY_PORT}",
        )
        until(lambda: "ready" in open(rig.folder + "/slow.log").read(), "the slow gateway")
        rig.must("PUT", "/v1/gateways/slow", {"address": f"127.0.0.1:{PROXY_PORT}", "reads_per_s": 2})
        register(
            rig,
            [
                {"id": id, "kind": "bike-dock", "gateway": "slow" if id[0] == "s" else "g", **place(n)}
                for n, id in enumerate(slow + quick)
            ],
        )
        push(rig, [(id, 12, time.time()) for id in slow + quick])
        for _ in range(10):
            rows = search(rig, "kind=bike-dock&gte=5&confidence=1&wait_ms=4000")
            print(
                "Behind the idle gateway:",
                dict(collections.Counter(rows[id].get("reason", rows[id]["label"]) for id in quick)),
            )
            unread = [id for id in quick if not rig.contacts[id]]
            if not unread:
                break
        print(
            len(unread),
            "of its",
            len(quick),
            "sensors were never contacted. The slow one made",
            sum(len(rig.contacts[id]) for id in slow),
            "reads.",
        )
        return len(unread) > len(quick) / 4


run(check)
