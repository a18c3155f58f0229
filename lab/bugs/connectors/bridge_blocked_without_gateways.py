#!/usr/bin/env python3
"""In a healthy cluster whose sensors need no gateway, one message from an unregistered device stops the MQTT bridge
for good.

Promise: P111, P126, P127. docs/reference/pushes.md: a sensor with `reads_per_hour: 0` needs no gateway, and the
operator's token can push for it.

Steps: Register 20 docks with no gateway, and run the bridge with HARBINGER_TOKEN. Their first readings are saved.
Publish one message at QoS 1 for an unknown id, and then that every dock is empty. Wait, restart the bridge, and wait
again. --control leaves out the unknown id.

Got: nothing more is saved, and the empty docks stay predicted matches. The log says to restore a backup.

Cause: PushWriter.absenceOf calls a cluster empty if it has no gateways, however many sensors it has.
Uploader.saveSome then repeats that batch without end.
"""

import time

from rig import until
from sources import (
    CONTROL,
    OneServer,
    Publisher,
    await_ready,
    log,
    search,
    start_bridge,
    start_broker,
    stop,
    values,
    verdict,
    within,
)

IDS = [f"d{n}" for n in range(20)]
OPTIONS = ["--format", "json", "--topic", "docks/{id}", "--time-path", "/time"]


def publish(ids, value):
    Publisher().publish([(f"docks/{id}", {"value": value, "time": time.time()}) for id in ids])


with OneServer() as rig:
    rows = [
        {"id": id, "kind": "bike-dock", "reads_per_hour": 0, "lat": 51, "lon": n / 1000} for n, id in enumerate(IDS)
    ]
    assert not rig.must("POST", "/v1/sensors", rows)["refused"]
    start_broker(rig)
    start_bridge(rig, *OPTIONS)
    await_ready(rig, "bridge")
    publish(IDS, 12)
    until(lambda: set(values(rig).values()) == {12}, "the first readings")

    if not CONTROL:
        publish(["not-yet-registered"], 3)
    time.sleep(2)
    publish(IDS, 0)
    saved = within(20, lambda: set(values(rig).values()) == {0})
    matches = sum(row["label"] == "predicted-match" for row in search(rig).values())
    print(log(rig, "bridge").splitlines()[-1], rig.must("GET", "/v1/status")["health"], sep="\n")

    stop(rig, "bridge")
    start_bridge(rig, *OPTIONS)
    await_ready(rig, "bridge")
    time.sleep(2)
    publish(IDS, 1)
    saved_later = within(15, lambda: set(values(rig).values()) == {1})
    verdict(
        not (saved and saved_later),
        f"{matches} of {len(IDS)} empty docks were predicted matches; "
        f"after a restart, new messages are {'saved' if saved_later else 'still not saved'}",
    )
