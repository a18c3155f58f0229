#!/usr/bin/env python3
"""A device says that it is out of service, beside a sample with an age, and its other sensor stays a predicted match.

Promise: P113 and P25: one reply teaches all of a device's sensors, and one that is out of service matches nothing.

Steps: Each of 20 posts has a dock and an air monitor. It gives its stored sample with its `age` in whole seconds. A
search for bikes reads all. The posts then fail: they keep that sample, and say `"in_service": false`. Another search
reads them again. With --control a post that fails gives an age of 0.

Got: the docks, which were asked, match nothing. Some of the air monitors are still predicted matches.

Cause: DeviceRadio.share dates the fault 1 ms after the sample. Each reply's rounded age gives that sample another date,
up to a second apart, so the fault is often "surely earlier" than the value that was pushed before, and is dropped.
"""

import collections
import http.server
import json
import time

from rig import DEVICE_PORT, GATEWAY_PORT, serve, until
from sources import CONTROL, OneServer, await_ready, search, spawn, verdict

POSTS = 20
sampled, failed, told = {}, [], set()


class Post(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        post = int(self.path[1:])
        sampled.setdefault(post, time.time() - 30.99 + post / POSTS)
        age = 0 if failed and CONTROL else int(time.time() - sampled[post])
        if failed:
            told.add(post)
        body = json.dumps({"bikes": 12, "pm25": 4, "age": age, "in_service": not failed}).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


def labels(query):
    return collections.Counter(row["label"] for row in search(rig, query).values())


with OneServer() as rig:
    serve(DEVICE_PORT, Post)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write("id,kind,lat,lon,device,reads_per_hour,url,value_path\n")
        for n in range(POSTS):
            url = f"http://127.0.0.1:{DEVICE_PORT}/{n}"
            for id, kind, path in (("dock", "bike-dock", "bikes"), ("air", "air-monitor", "pm25")):
                file.write(f"{id}{n},{kind},{51 + n / 100},-0.12,post{n},15,{url},/{path}\n")
    options = ["--devices", "devices.csv", "--address", f"127.0.0.1:{GATEWAY_PORT}", "--measures-on-request"]
    spawn(rig, "g", "gateway", "g", *options)
    await_ready(rig, "g")
    rig.add_gateway()
    code, said = rig.command("import", "devices.csv", "--gateway", "g")
    assert code == 0, said
    READ, AIR = "kind=bike-dock&gte=5&confidence=1", "kind=air-monitor&lt=12&wait_ms=0"
    paths = [f"/v1/sensors/air{n}" for n in range(POSTS)]
    until(lambda: labels(READ) and all(rig.must("GET", path).get("reading") for path in paths), "the first reads", 60)
    time.sleep(6.5)
    failed.append(True)
    until(lambda: labels(READ) and len(told) == POSTS, "the second reads", 120)
    time.sleep(3)
    air = labels(AIR)
    docks = labels("kind=bike-dock&gte=5&wait_ms=0")
    verdict(
        air["predicted-match"], f"all posts are out of service; the docks are {dict(docks)}, the monitors {dict(air)}"
    )
