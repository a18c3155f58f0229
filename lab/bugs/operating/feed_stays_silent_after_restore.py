#!/usr/bin/env python3
"""After the runbook for a lost majority, a GBFS gateway pushes nothing for up to a day, and empty stations match.

Promise: P112 (each usable count is saved) and P62. A regression from 0.3.0.

Steps, in the order of docs/operating/runbooks/no-leader.md:
  1. Four servers with replicas=3 follow a feed whose station_information has a ttl of a day. Back up.
  2. Lose the three that hold the stations' shard, and recover.
  3. Restart the feed's gateway with the new token (the runbook's step 4).
  4. Restore the backup (its step 6). The stations' counts then fall from 12 to 0.

Expected: the stations show 0 within 75 s. Got: they keep the backup's 12, in complete answers.

Cause: while the stations are missing, MissingSensors.refusalOfDefaults refuses the gateway's registrations.
StationRegistrar.register takes each refused line for lasting, so FeedFollower leaves those stations out of `registered`
until station_information's ttl has run out. A restore that is under way refuses them in the same way.

With --control the gateway is restarted after the restore.
"""

import http.server
import json
import os
import sys
import time

from common import listing, recover_on, run
from rig import BASE, DEVICE_PORT, Rig, serve, until

CONTROL = "--control" in sys.argv
IDS = ["quay", "mill"]
state = {"num_bikes_available": 12}


class Feed(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        now = int(time.time())
        if "information" in self.path:
            ttl, fields = 86400, {"name": "A dock", "lat": 51.5, "lon": -0.12, "capacity": 20}
        else:
            ttl, fields = 1, {"last_reported": now, **state}
        stations = [{"station_id": id, **fields} for id in IDS]
        body = json.dumps({"last_updated": now, "ttl": ttl, "data": {"stations": stations}}).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


with Rig(4, "300m") as rig:

    def follow(name, server):
        os.environ["HARBINGER_TOKEN"] = rig.token
        feed = f"http://127.0.0.1:{DEVICE_PORT}/station_status.json"
        rig._spawn(name, "gateway", "bikes", "--url", f"http://127.0.0.1:{BASE + server}", "--gbfs", feed)
        until(lambda: "ready" in open(f"{rig.folder}/{name}.log").read(), "the gateway")

    def shown():
        return [(sensor["reading"] or {}).get("value") for sensor in listing(rig, survivor).values()]

    def outsider():
        members = next(group["members"] for group in rig.heal()["groups"] if group["holds"] == "bike-dock")
        return len(members) == 3 and next(n for n in rig.servers if f"s{n}" not in members)

    serve(DEVICE_PORT, Feed)
    rig.must("PATCH", "/v1/settings", {"replicas": 3})
    follow("before", 1)
    run(rig, "backup", "b.jsonl.gz")
    survivor = until(outsider, "three copies")
    until(lambda: shown() == [12, 12], "the first counts")
    rig.kill("before", *(n for n in rig.servers if n != survivor))
    recover_on(rig, survivor)
    if not CONTROL:
        follow("after", survivor)
    code, said = rig.command("restore", "b.jsonl.gz", "--old-cluster-stopped", server=survivor)
    print(f"restore exited with {code}: {said}")
    if code:
        run(rig, "restore", "--abandon", server=survivor)
    if CONTROL:
        follow("after", survivor)

    state["num_bikes_available"] = 0
    end = time.time() + 75
    while shown() != [0, 0] and time.time() < end:
        time.sleep(1)
    answer = rig.must("GET", "/v1/search?kind=bike-dock&gte=5&wait_ms=0", server=survivor)
    labels = [row["label"] for row in answer["candidates"]]
    print(f"The feed says 0, and the cluster {shown()}. A search for 5 bikes: {labels}, complete: {answer['complete']}")
    sys.exit(0 if shown() == [0, 0] else 1)
