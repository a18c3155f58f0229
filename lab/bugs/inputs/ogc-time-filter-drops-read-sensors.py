#!/usr/bin/env python3
"""An OGC layer that is filtered by the time of the last reading silently lacks sensors that are just being read.

Promise: P93 (docs/apps/gis.md): the layer "has the sensors whose last reading lies in" the interval, and is "never a
layer with sensors missing".

Steps: Three servers, no fault. 900 docks have all pushed just now. An app's searches read them, street by street.
Meanwhile each server is asked for that street's layer with datetime=AN HOUR AGO/.., as GDAL sends for last_taken_at >
that time. --control leaves out datetime.

Got: some layers are a 200 that lacks docks. It is a race, so a run may miss it.

Cause: A search withholds a reading whose successor is being saved. TimeFilter.holdsLastReadingOf takes the missing
time for a sensor that was never read, and FeatureSearch leaves it out.
"""

import sys
import threading
import time

from rig import Rig

CONTROL = "--control" in sys.argv
STREETS, EACH = 45, 20
DOCKS = {f"d{s}-{n}": (51 + s / 100, n / 1000) for s in range(STREETS) for n in range(EACH)}


def iso(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def box(street):
    return f"bbox=-1,{51 + street / 100 - 0.001},1,{51 + street / 100 + 0.001}"


def read_layers(server):
    since = "" if CONTROL else f"&datetime={iso(time.time() - 3600)}/.."
    while (now := street) is not None:
        status, layer = rig.call("GET", f"/ogc/collections/bike-dock/items?{box(now)}{since}", server=server)
        if status == 200 and not any(link["rel"] == "next" for link in layer["links"]):
            sizes.append(len(layer["features"]))
        time.sleep(0.003)


with Rig(3, heap="400m") as rig:
    rig.start_gateway(dict.fromkeys(DOCKS, 5))
    rows = [{"id": id, "kind": "bike-dock", "gateway": "g", "lat": at[0], "lon": at[1]} for id, at in DOCKS.items()]
    rig.must("POST", "/v1/sensors", rows)
    pushes = [{"id": id, "value": 5, "taken_at": iso(time.time() - 10)} for id in DOCKS]
    if rig.must("POST", "/v1/readings", pushes)["refused"]:
        sys.exit(2)
    street, sizes = 0, []
    for server in rig.servers:
        threading.Thread(target=read_layers, args=[server], daemon=True).start()
    for street in [*range(STREETS)] * 2:
        rig.call("GET", f"/v1/search?kind=bike-dock&gte=5&confidence=1&{box(street)}")
        time.sleep(0.3)
    street = None
    short = [size for size in sizes if size != EACH]
    print(f"{len(short)} of {len(sizes)} layers lack some of their {EACH} docks. They have {short[:20]}")
    sys.exit(1 if short else 0 if sizes else 2)
