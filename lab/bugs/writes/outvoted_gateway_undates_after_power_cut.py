#!/usr/bin/env python3
"""After a power cut, a gateway that has always been fast costs a true lone server its dates, if it is back first.

Promise: P108 (an acknowledged push survives, and labels follow it). The runbook: "One wrong gateway is outvoted by
another".

Steps: one true server, a true gateway, and one that is 10 s ahead throughout. A dock with no gateway pushes. All three
machines reboot. The true gateway is back some seconds after the others. No clock has stepped.

Expected: the push keeps its date. Got: it is unchecked, also once the true gateway is back.

Cause: the shard logs only the vote's result, which was 0. After the reboot, DateWatch.weighWalls takes the vote of the
first gateway to answer, and treats its old lead as a rise.

--control gives both gateways true clocks.
"""

import glob
import os
import time

from kit import CONTROL, need, push, register, row
from rig import BASE, GATEWAY_PORT, Rig, until

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")


def start_fast(rig):
    os.environ.update(
        LD_PRELOAD=LIBRARY,
        FAKETIME="+0" if CONTROL else "+10",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        NO_FAKE_STAT="1",
    )
    rig._spawn(
        "h", "gateway", "h", "--measures-on-request", "--devices", "devices.csv", "--address", f"127.0.0.1:{BASE + 23}"
    )
    del os.environ["LD_PRELOAD"]


with Rig(1, "300m") as rig:
    rig.start_gateway({"one": 12, "other": 12})
    start_fast(rig)
    until(lambda: "ready" in open(rig.folder + "/h.log").read(), "the gateway")
    rig.must("PUT", "/v1/gateways/h", {"address": f"127.0.0.1:{BASE + 23}", "reads_per_s": 50})
    for id, gateway in (("one", "g"), ("other", "h")):
        register(rig, id, gateway=gateway, reads_per_hour=1)
        until(lambda: row(rig, id, "gte=5&confidence=1")["label"] == "verified-match", "a verified match", 30)
    register(rig, "pushed", reads_per_hour=0)
    push(rig, "pushed", 12)
    time.sleep(2)
    print("Before:", before := row(rig, "pushed"))
    need(before.get("age_s") is not None, before)
    rig.kill(1, "g", "h")
    for name in ("clock", "map.held"):  # They name the machine's boot, so a reboot makes them void.
        if os.path.exists(path := f"{rig.folder}/data1/{name}"):
            os.remove(path)
    start_fast(rig)
    rig.start(1)
    until(lambda: rig.call("GET", "/v1/search?kind=bike-dock&gte=5&wait_ms=0")[1].get("complete"), "the server")
    time.sleep(5)
    rig._spawn(
        "g",
        "gateway",
        "g",
        "--measures-on-request",
        "--devices",
        "devices.csv",
        "--address",
        f"127.0.0.1:{GATEWAY_PORT}",
    )
    time.sleep(10)
    print("After:", after := row(rig, "pushed"))
    print([line for line in open(rig.folder + "/1.log") if "clock" in line])
    raise SystemExit(1 if after.get("age_s") is None else 0)
