#!/usr/bin/env python3
"""With `reports` on, 60 gauges are read as flooded, and their 90 flooded neighbours stay rejected at 0.005, and unread.

Promises: P31 (probabilities hold within 3 points); docs/internals/forecasts.md: "Every reading teaches its
district", which "takes up to ten seconds to notice a storm". The known armed-storm-calibration is an error of 0.07;
this one is 0.99.
Steps: 150 CoAP river gauges at 1 m are read, and so armed, with c.pmin=1300. That forbids them to report for 22
minutes. 30 s later all rise to 2 m, and a strict search reads 60 that lie all over the district. For a minute,
search all of them for 1.5 m or more.
Expected: as with `reports` off, where all 90 others are matches. Got: all 90 are rejected, at 0.004 to 0.014.
Cause: Readings.learn gives a read of an armed sensor to Forecaster.observe, which teaches its district nothing. That
is so even while the arm is muted, when the read is as fair a sample as any. Rounds.look also makes no sentinel of an
armed sensor. It showed in every run. With --control, `reports` is off.
"""

import collections
import random
import socket
import threading
import time

from common import CONTROL, Lone, place, register, require, run, search, summary
from rig import DEVICE_PORT, GATEWAY_PORT, until


def serve_coap(values, contacts, conditions):
    """Devices that take an observation. None lasts as long as its c.pmin here, so they have nothing to notify."""
    radio = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    radio.bind(("127.0.0.1", DEVICE_PORT))
    while True:
        request, sender = radio.recvfrom(2000)
        if request[1] != 1:
            continue
        at, number, options = 4 + (request[0] & 15), 0, collections.defaultdict(list)
        head = bytes([0x40 | (0x10 if request[0] & 0x30 else 0x20) | request[0] & 15, 0x45]) + request[2:at]
        while at < len(request) and request[at] != 0xFF:
            sizes, at = [request[at] >> 4, request[at] & 15], at + 1
            for i in (0, 1):
                if sizes[i] == 13:
                    sizes[i], at = 13 + request[at], at + 1
                elif sizes[i] == 14:
                    sizes[i], at = 269 + int.from_bytes(request[at : at + 2]), at + 2
            number += sizes[0]
            options[number].append(request[at : at + sizes[1]])
            at += sizes[1]
        id, observes = options[11][0].decode(), options[6] in ([b""], [b"\0"])
        contacts[id].append(time.time())
        conditions[id] = b"&".join(options[15]).decode() if observes else None
        radio.sendto(head + (b"\x61\x02\x60" if observes else b"\xc0") + b"\xff" + str(values[id]).encode(), sender)


def check():
    dice = random.Random(1)
    ids = [f"g{n}" for n in range(150)]
    asked, others = ids[:60], ids[60:]
    calm, conditions = {id: 1 + 0.1 * dice.random() for id in ids}, {}
    with Lone() as rig:
        threading.Thread(target=serve_coap, args=(rig.values, rig.contacts, conditions), daemon=True).start()
        with open(rig.folder + "/devices.csv", "w") as file:
            file.write("id,url\n" + "".join(f"{id},coap://127.0.0.1:{DEVICE_PORT}/{id}\n" for id in ids))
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
        rig.add_gateway(paused=True)
        register(
            rig,
            [
                {
                    "id": id,
                    "kind": "river-gauge",
                    "gateway": "g",
                    "reports": not CONTROL,
                    "attributes": {"asked": str(id in asked)},
                    **place(n),
                }
                for n, id in enumerate(ids)
            ],
        )
        now = int(time.time())
        with open(rig.folder + "/history.csv", "w") as file:
            file.write("id,time,value\n")
            for at in range(now - 60 - 20 * 3600, now, 600):
                file.writelines(f"{id},{at},{calm[id] + dice.gauss(0, 0.01):.3f}\n" for id in ids)
        code, said = rig.command("import", "history.csv", "--history")
        require(code == 0, said)
        until(lambda: "ready" in open(rig.folder + "/g.log").read(), "the gateway")

        def read(some, rise, where=""):
            rig.values.update({id: round(calm[id] + rise + dice.gauss(0, 0.01), 3) for id in ids})
            began = time.time()
            until(
                lambda: search(rig, "kind=river-gauge&gte=1.5&confidence=1&wait_ms=4000" + where)
                and all(max(rig.contacts[id], default=0) > began for id in some),
                "reads",
                60,
            )

        search(rig, "kind=river-gauge&gte=1.5&wait_ms=0")  # An arm takes its edges from the demand.
        time.sleep(2)
        rig.values.update({id: round(calm[id], 3) for id in ids})
        rig.add_gateway(paused=False)
        read(ids, 0)
        require(CONTROL or all(conditions.values()), "a gauge was not armed")
        print("The conditions of g0:", conditions["g0"])
        time.sleep(30)
        read(asked, 1, "&where.asked=True")
        for _ in range(3):
            time.sleep(20)
            rows = search(rig, "kind=river-gauge&gte=1.5")
            print("The 60 that were read in the flood:", summary(rows, asked), "\n  the others:", summary(rows, others))
        return sum(rows[id]["label"] == "rejected" for id in others) > len(others) / 2


run(check)
