#!/usr/bin/env python3
"""Reading an OGC layer with a past `datetime` contacts its sensors, and the manual's list of silent sensors comes back short.

Promise: P93 (docs/apps/gis.md): "Reading a layer contacts no sensor, and does not make Harbinger read any more often."

Steps: One server, no fault, no search. 40 docks last gave a value three hours ago. Ask once for the layer with
datetime=../AN HOUR AGO, as GDAL does for the manual's -where "last_taken_at < ...". --control leaves out datetime.

Expected: 40 features, and no contact.
Got: the docks are contacted. Those that answer within the request are then left out of the layer.

Cause: since 91aa68db FeatureSearch.find gives such a query a wait of 2 s. A search that may wait reads every sensor whose
evidence is old or absent, even though its range takes in every value. One page may make 500 such searches.
"""

import sys
import time

from rig import Rig

CONTROL = "--control" in sys.argv
DOCKS = [f"d{n}" for n in range(40)]


def iso(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


with Rig(1) as rig:
    rig.start_gateway(dict.fromkeys(DOCKS, 5))
    rows = [{"id": id, "kind": "bike-dock", "gateway": "g", "lat": 51, "lon": n / 1000} for n, id in enumerate(DOCKS)]
    rig.must("POST", "/v1/sensors", rows)
    pushes = [{"id": id, "value": 5, "taken_at": iso(time.time() - 3 * 3600)} for id in DOCKS]
    refused = rig.must("POST", "/v1/readings", pushes)["refused"]
    time.sleep(10)
    if refused or rig.contacts:
        sys.exit(2)
    query = "" if CONTROL else f"?datetime=../{iso(time.time() - 3600)}"
    layer = rig.must("GET", "/ogc/collections/bike-dock/items" + query)
    time.sleep(5)
    print(f"The layer has {len(layer['features'])} of {len(DOCKS)} docks. Reading it contacted {len(rig.contacts)}.")
    sys.exit(1 if rig.contacts else 0)
