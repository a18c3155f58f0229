#!/usr/bin/env python3
"""Devices that 0.4.0 (OLD_HARBINGER) armed keep within 30 contacts an hour under this release, and no `seq` falls.

Steps: three servers of 0.4.0 arm a CoAP dock, and roll forward one at a time. An app then wants the dock read all the
time. They roll back, arm two more docks, and roll forward again. The upgrade is finalized, one dock is moved, and the
cluster is restored into a new one. The docks report as often as their arms allow, with all five tries, and ignore every
rejection. That is the worst that a gateway before 0.4.0 lets happen. No app asks while the servers roll forward, since
0.4.0 cancels the arm of a dock that is read so often.

It has never failed. It takes about ten minutes.
"""

import os
import threading
import time

import field as fields
import rig
from field import Field, arm, give_up, now, show, worst_hour
from rig import GATEWAY_PORT, until

NEW = fields.HARBINGER
OLD = os.path.abspath(os.environ.get("OLD_HARBINGER") or give_up("it needs 0.4.0 in OLD_HARBINGER"))
seqs, fallen = {}, []


class Lasting(dict):
    """Arms that only a cancel ends."""

    def __delitem__(self, key):
        self[key].pop("mid", None)


def use(release):
    fields.HARBINGER = rig.HARBINGER = release


def keep_crossing(docks):
    while True:
        for dock in docks:
            for held in list(dock.arms.values()):
                dock.value = 7 if held["side"][0] else 2
        time.sleep(0.1)


def note_seqs():
    for id in field.devices:
        seq = (field.call("GET", "/v1/sensors/" + id)[1].get("reading") or {}).get("seq")
        if seq is not None:
            if seq < seqs.get(id, 0):
                fallen.append((id, seqs[id], seq))
            seqs[id] = seq


def busy(seconds, asks=True):
    end = now() + seconds
    while now() < end:
        asks and field.search()
        note_seqs()
        fields.skip(40)


def roll(release):
    use(release)
    for n in field.servers:
        field.kill(n)
        field.start(n)
        field.heal()
        busy(120, asks=release == OLD)
    print(f"Rolled at {now():.0f}: {seqs}")


def run(*words):
    code, said = field.command(*words)
    code and give_up(said)


use(OLD)
with Field(3) as field:
    docks = [field.device(id) for id in ("first", "stays", "moves")]
    field.list_devices({dock.id: dock.coap for dock in docks})
    address = f"127.0.0.1:{GATEWAY_PORT}"
    field._spawn("g", "gateway", "g", "--devices", "g.csv", "--address", address)
    until(lambda: "ready" in open(field.folder + "/g.log").read(), "the gateway")
    field.write("PUT", "/v1/gateways/g", {"address": address, "reads_per_s": 50})
    for dock in docks:
        dock.arms = Lasting()
        dock.loses_out = lambda dock=dock: any(held.get("tries", 4) < 4 for held in dock.arms.values() if "mid" in held)
    threading.Thread(target=keep_crossing, args=[docks], daemon=True).start()

    field.register("first", reports=True)
    arm(field, docks[0])
    roll(NEW)
    docks[0].arms or give_up("0.4.0 cancelled the arm during the roll")
    busy(4000)
    roll(OLD)
    busy(1500)
    for dock in docks[1:]:
        field.register(dock.id, reports=True)
    for dock in docks[1:]:
        arm(field, dock)
    roll(NEW)
    all(dock.arms for dock in docks[1:]) or give_up("0.4.0 cancelled an arm during the last roll")
    busy(600)
    run("upgrade", "finalize")
    finalized = now()
    busy(1500)
    field.register("moves", lat=51.6)
    busy(1500)
    run("backup", "b.gz")
    field.start_anew()
    run("restore", "b.gz", "--old-cluster-stopped")
    busy(4000)
    field.heal()  # A server that has just seen its clock skip takes itself to be held up.

    worst = 0
    for dock in docks:
        late = [what for at, what in dock.contacts if at > finalized]
        worst = max(worst, len(worst_hour(dock.contacts)))
        print(dock.id, field.must("GET", "/v1/sensors/" + dock.id)["liabilities"], show(dock.contacts))
        if (late.count("report") < 4 and dock.id != "first") or late.count("read") < 20:
            give_up("the dock was hardly read, or hardly reported")
    print("The worst hour has", worst, "contacts. Numbers that fell:", fallen)
    raise SystemExit(worst > 30 or bool(fallen))
