#!/usr/bin/env python3
"""One damaged bit in a lone server's `server` file turns off every push, while `status` says healthy.

Promises: P51 and P55 (docs/internals/storage.md: a damaged `server` "is written anew", and the metadata "stands in"
for it).

Steps: a new cluster of one server, with a sensor that pushes. It is killed, one bit of `server` flips, and it starts
again.
Expected: it serves as before, as with --control, which flips nothing. Or it says what is wrong.
Got: "healthy ... cluster version 0". Every push, and every write of a sensor without a gateway, gets a 503 ("cluster
version 8 is needed"), for good, until the operator finalizes an upgrade that never took place. In a bulk write those
rows are refused.

Cause: the cluster's version is only in that file and in other servers' frames. ServerIdentity.versionOf gives
UNKNOWN for a damaged one, and nothing takes it from the log or the metadata, so VersionNegotiation.inUse stays 0.
How often: 2 of 2 runs.
"""

import datetime
import sys
import time

from rig import Rig, until

CONTROL = "--control" in sys.argv
DOCK = {"kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": 0.1}


class LoneRig(Rig):
    def create(self):
        self.start(1)
        until(lambda: self.command("create")[0] == 0, "the cluster's creation")
        self.heal()


def requests():
    now = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    return [
        ("PUT", "/v1/sensors/d", DOCK),
        ("POST", "/v1/readings", [{"id": "d", "value": 5, "taken_at": now}]),
        ("POST", "/v1/tickets"),
    ]


with LoneRig(1) as rig:
    for request in requests():
        rig.must(*request)
    rig.kill(1)
    if not CONTROL:
        data = bytearray(open(rig.folder + "/data1/server", "rb").read())
        data[-1] ^= 1
        open(rig.folder + "/data1/server", "wb").write(data)
    rig.start(1)
    rig.heal()
    time.sleep(15)
    print(rig.command("status")[1])
    replies = [(request[:2], *rig.call(*request)) for request in requests()]
    for reply in replies:
        print(*reply)
    broken = any(status != 200 or body.get("refused") for _, status, body in replies)
    print("BROKEN" if broken else "Held")
    sys.exit(1 if broken else 0)
