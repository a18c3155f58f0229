#!/usr/bin/env python3
"""Sensors of one device that are read together all turn unchecked, if their values differ in the last digit from one
reply to the next.

Promise: P113 (one reply teaches all of a device's sensors, and the one asked for can verify), and P18.

Steps: Ten devices have two air monitors each, and measure on request: about 5, with a little noise. Three times,
search for under 12 with confidence=1, and two seconds later with the default. --control gives the devices no noise.

Got: after 40 good answers, 18 of 20 are unchecked with `no-model`, and the budget for another read is spent.

Cause: each reply's other value is pushed with the time of its request, which lies within the other sensor's own read.
ReadingOrder.compare calls that DISPUTED, however small the difference, and the forecast is withheld.
"""

import http.server
import itertools
import json
import time
from collections import Counter

from rig import DEVICE_PORT, GATEWAY_PORT, serve
from sources import CONTROL, OneServer, await_ready, search, spawn, verdict

contacts, numbers = [], itertools.count()


class Device(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        contacts.append(self.path)
        noise = 0 if CONTROL else next(numbers) % 37 / 100
        time.sleep(0.1)
        body = json.dumps({"a": 5 + noise, "b": 6 + noise}).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


def labels(rig, more):
    rows = search(rig, "kind=air-monitor&lt=12&" + more).values()
    found = Counter(row["label"] for row in rows)
    print(more, dict(Counter((row["label"], row.get("reason")) for row in rows)), len(contacts), "contacts so far")
    return found


with OneServer() as rig:
    serve(DEVICE_PORT, Device)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write("id,kind,lat,lon,device,reads_per_hour,url,value_path\n")
        for n, member in itertools.product(range(10), "ab"):
            file.write(f"m{n}{member},air-monitor,51.5{n},-0.12,m{n},15,http://127.0.0.1:{DEVICE_PORT}/{n},/{member}\n")
    address = f"127.0.0.1:{GATEWAY_PORT}"
    spawn(rig, "g", "gateway", "g", "--devices", "devices.csv", "--address", address, "--measures-on-request")
    await_ready(rig, "g")
    rig.add_gateway()
    assert rig.command("import", "devices.csv", "--gateway", "g")[0] == 0
    time.sleep(3)
    for _ in range(3):
        labels(rig, "confidence=1&wait_ms=3000")
        time.sleep(2)
        after = labels(rig, "wait_ms=0")
        time.sleep(5)
    assert len(contacts) >= 20
    print(rig.must("GET", "/v1/sensors/m0a/estimate"))
    verdict(after["unchecked"] > 2, f"after {len(contacts)} good answers, {after['unchecked']} of 20 are unchecked")
