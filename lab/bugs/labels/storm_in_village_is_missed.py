#!/usr/bin/env python3
"""Patrols miss a storm in a village that shares its district with a calm town.

Promise. docs/internals/forecasts.md, "Finding a storm": patrols hold for a town "that shares its district with a busy
town", and "Patrols find a storm within about five minutes". Only districts of under 128 sensors are excepted.

Steps. A town has 140 monitors, and a village 44 km away has 20. All can be read, and have history that ends now. One in the
town is read. The village then goes from about 10 to about 75. After 6.5 minutes with no search, an app asks for monitors under 20.
That is done for eight such pairs, each with a kind of its own. With --control, both places have 80 monitors.

Expected. In every pair a patrol has found the storm, so few of the village's monitors are predicted matches.

Cause, from reading the code. Outlook.isOnPatrol picks one sensor in 32 for each three minutes, wherever it stands, so a village
of 20 has none on patrol in half of those turns. And one reading of 75 does not make the village's other monitors worth a read.
"""

import random
import sys
import time

from rig import Rig, until

CONTROL = "--control" in sys.argv
KINDS = [f"air-{pair}" for pair in range(8)]
VILLAGE, QUIET_S = 80 if CONTROL else 20, 390

random.seed(2)
sensors, levels, stormy = [], {}, set()
for kind in KINDS:
    far = set(random.sample(range(1, 160), VILLAGE))
    for i in range(160):
        id, lat = f"{kind}-{i}", 45 + random.uniform(0, 0.03) + 0.4 * (i in far)
        sensors.append({"id": id, "kind": kind, "gateway": "g", "lat": lat, "lon": 7 + random.uniform(0, 0.04)})
        levels[id] = random.uniform(8, 12)
        if i in far:
            stormy.add(id)


def read(rig, id):
    rig.call("POST", "/v1/search?gte=0&confidence=1", {"sensors": [{"id": id}]})
    return rig.contacts[id]


def is_missed(rig, kind, storm):
    village = [id for id in stormy if id.startswith(kind)]
    reads = sorted(round(at - storm) for id in village for at in rig.contacts.get(id, []))
    answer = rig.must("GET", f"/v1/search?kind={kind}&lt=20&lat=45.415&lon=7.02&radius=5km&demand=none")
    wrong = [row["probability"] for row in answer["candidates"] if row["label"] == "predicted-match"]
    print(f"{kind}: {len(reads)} reads, first at {reads[:4]} s; {len(wrong)} wrong, at up to {max(wrong, default=0)}")
    return len(wrong) > VILLAGE / 2


with Rig(1) as rig:
    rig.start_gateway({id: round(level, 1) for id, level in levels.items()})
    for kind in KINDS:
        spec = {"unit": "ug/m3", "family": "continuous", "min": 0, "max": 1000, "max_age_s": 3600}
        rig.must("PUT", "/v1/kinds/" + kind, spec)
    rig.must("POST", "/v1/sensors", sensors)
    now = int(time.time())
    with open(rig.folder + "/history.csv", "w") as file:
        file.write("id,time,value\n")
        for id, level in levels.items():
            away = 0
            for at in range(now - 30 * 3600, now + 1, 600):
                away = 0.8 * away + random.gauss(0, 0.3)
                file.write(f"{id},{at},{level + away:.1f}\n")
    code, said = rig.command("import", "history.csv", "--history", "--rows", "samples")
    if code != 0:
        print("The set-up failed:", said)
        sys.exit(2)
    for kind in KINDS:
        until(lambda: read(rig, kind + "-0"), "the first read", 60)
    time.sleep(2)

    storm = time.time()
    rig.values.update({id: round(7.5 * levels[id], 1) for id in stormy})
    time.sleep(QUIET_S)
    sys.exit(1 if sum([is_missed(rig, kind, storm) for kind in KINDS]) else 0)
