#!/usr/bin/env python3
"""Beside a gateway whose clock is a day behind, one old push makes later reads of a stored sample useless.

Promise: P108 and P20. docs/reference/pushes.md: "What is surely later replaces". The runbook says that such a gateway
goes by the servers' clock. Before gateways were witnesses, this worked.

Steps: one server with a true clock. Its gateway is a day behind, like a board with no battery clock. A dock pushed 0 ten
minutes ago. Its device then answers 12 with `age: 1`.

Expected: a match. Got: the read is spent and disputed, and the dock is unchecked. That lasts for as long after any
push as the gateway is behind, up to a year. Nothing in `status` or the logs names the gateway.

With SWAP=path/to/0.3.0/bin/harbinger, the gateway is first replaced by that one, with a true clock. It gives no time,
so DateWatch.weighWalls never replaces the old lead, and the harm stays, also after a restart of the server.

Cause: ReadingOrder.mayPrecedeLastPush takes the one gateway's lag for the server's error, however great it is.

--control gives the gateway a true clock.
"""

import glob
import os
import time

import rig as rigs
from kit import CONTROL, cause_read, need, push, register, row
from rig import GATEWAY_PORT, Rig, until

LIBRARY = os.environ.get("LIBFAKETIME") or next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
need(LIBRARY, "libfaketime is not installed")

with Rig(1, "300m") as rig:
    os.environ.update(
        LD_PRELOAD=LIBRARY,
        FAKETIME="+0" if CONTROL else "-86400",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        NO_FAKE_STAT="1",
    )
    rig.start_gateway({"first": 3, "dock": {"value": 12, "age": 1}})
    del os.environ["LD_PRELOAD"]
    register(rig, "first", gateway="g")
    cause_read(rig, "first")
    time.sleep(2)
    if swap := os.environ.get("SWAP"):
        rig.kill("g")
        rigs.HARBINGER, own = swap, rigs.HARBINGER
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
        rigs.HARBINGER = own
        time.sleep(40)
        rig.kill(1)
        rig.start(1)
        rig.heal()
    register(rig, "dock", reads_per_hour=0)
    push(rig, "dock", 0, time.time() - 600)
    register(rig, "dock", gateway="g", reads_per_hour=30)
    until(lambda: row(rig, "dock", "gte=5&confidence=1") and rig.contacts["dock"], "a read", 60)
    for _ in range(2):
        time.sleep(3)
        last = row(rig, "dock")
        print(f"After {len(rig.contacts['dock'])} reads:", last, flush=True)
        row(rig, "dock", "gte=5&confidence=1")
    print(rig.command("status")[1])
    print("Log lines on clocks:", [line for line in open(rig.folder + "/1.log") if "clock" in line])
    raise SystemExit(0 if last["label"].endswith("match") else 1)
