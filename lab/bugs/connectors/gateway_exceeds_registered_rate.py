#!/usr/bin/env python3
"""A gateway with sensors of several kinds transmits about twice its registered reads_per_s within one second.

Promise: P76: no gateway transmits over its reads_per_s. docs/sensors/gateway.md: it is "how many reads a second the
devices' network can carry, and the cluster plans within it". That page asks for the gateway's own limit to be
changed only to go above 50.

Steps: A gateway is registered for 20 reads a second, and has 200 sensors of each of four kinds. Every four seconds,
one search for each kind asks for a single sensor with confidence=1, and then for all. --control gives all 800
sensors one kind.

Expected: at most 20 requests in any second. Got: 40 to 50, both at the devices and by the cluster's own lists of
contacts.

Cause: each shard has a GatewayMeter of its own, whose depth and loan come to half of the rate, and learns of the
others' probes only from the next report.

Showed: 3 of 3 runs. The control had 22, so the script allows 30% over the rate.
"""

import threading
import time

from sources import CONTROL, OneServer, iso, search, unix, verdict

RATE = 20
KINDS = ["bike-dock"] if CONTROL else ["bike-dock", "air-monitor", "river-gauge", "parking-bay"]


def most_in_a_second(times):
    return max(sum(first <= at < first + 1 for at in times) for first in times)


with OneServer() as rig:
    sensors = [
        {"id": f"s{n}", "kind": KINDS[n % len(KINDS)], "gateway": "g", "lat": 51 + n // 4 / 1000, "lon": 0}
        for n in range(800)
    ]
    rig.start_gateway({sensor["id"]: 1 for sensor in sensors})
    rig.add_gateway(reads_per_s=RATE)
    assert not rig.must("POST", "/v1/sensors", sensors)["refused"]
    rig.must(
        "POST", "/v1/readings", [{"id": sensor["id"], "value": 1, "taken_at": iso(time.time())} for sensor in sensors]
    )
    for turn in range(8):
        time.sleep(4)
        for area in (f"&lat={51.199 - turn / 1000}&lon=0&radius=10", ""):
            searches = [
                threading.Thread(target=search, args=(rig, f"kind={kind}&gte=1&confidence=1{area}")) for kind in KINDS
            ]
            [thread.start() for thread in searches]
            [thread.join() for thread in searches]
            time.sleep(0.4)
    heard = most_in_a_second([at for contacts in list(rig.contacts.values()) for at in contacts])
    listed = most_in_a_second(
        [
            unix(contact["at"])
            for id in list(rig.contacts)
            for contact in rig.must("GET", f"/v1/sensors/{id}/contacts")["contacts"]
        ]
    )
    verdict(
        min(heard, listed) > 1.3 * RATE,
        f"the busiest second had {heard} requests at the devices, and {listed} in the lists of contacts; {RATE} are allowed",
    )
