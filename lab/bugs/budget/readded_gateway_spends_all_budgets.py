#!/usr/bin/env python3
"""Adding a gateway spends every sensor's budget, if its id was deleted while a recovery from a minority had it paused.

Promises: P61 and P38 (reads go on 260 s after `--old-cluster-stopped`; docs/reference/recovery.md).

Steps: two servers of three are lost, and the operator recovers from s3. The operator deletes the gateway `extra`, which has
no sensors, and confirms that the old cluster has stopped. A minute later `extra` is added again. With --control it gets a
new id. A strict search asks every two seconds for a dock at another gateway.

Expected: the dock is read 260 s after the confirmation. Got: 260 s after the gateway was added.

Cause: deleting a gateway leaves its id in `repairs.shared_gateways`, and the confirmation clears only those that it resumes.
So SharedGateways.resumesAny takes the new gateway for a resumed one, and GatewayWriter calls distrustAgain.

Adapted set-up: s3 is rescued into a new cluster, whose restore pauses the gateways. Resuming `g` is the confirmation.
`extra` really runs, since it must now answer before it is added again.
"""

import sys
import time

import successor
from rig import BASE, Rig

CONTROL = "--control" in sys.argv
EXTRA = {"address": f"127.0.0.1:{BASE + 24}", "reads_per_s": 1}
SEARCH = "/v1/search?kind=bike-dock&gte=1&confidence=1&wait_ms=1000&lat=51.5&lon=-0.12&radius=100"

with Rig(3, heap="300m") as rig:
    rig.start_gateway({"dock": 7})
    rig.must("PUT", "/v1/sensors/dock", {"kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": -0.12})
    rig.must("PUT", "/v1/gateways/extra", EXTRA)
    rig.heal()
    time.sleep(3)
    rig.kill(1, 2)
    time.sleep(12)
    successor.replace(rig, 3, stopped=False)
    rig.must("DELETE", "/v1/gateways/extra", server=3)
    rig.must("PATCH", "/v1/gateways/g", {"paused": False}, server=3)
    confirmed = time.time()
    print("Confirmed at", time.strftime("%T"), flush=True)
    rig.contacts.clear()
    rig._spawn(
        "extra", "gateway", "extra", "--devices", "devices.csv", "--address", EXTRA["address"], *successor.CREDENTIALS
    )
    time.sleep(60)
    rig.must("PUT", "/v1/gateways/" + ("other" if CONTROL else "extra"), EXTRA, server=3)
    while not rig.contacts["dock"] and time.time() < confirmed + 360:
        rig.call("GET", SEARCH, server=3)
        time.sleep(2)
    waited = (rig.contacts["dock"] or [time.time()])[0] - confirmed
    print(f"{'The first read came' if rig.contacts['dock'] else 'No read'} after {waited:.0f} s")
    sys.exit(waited > 275)
