#!/usr/bin/env python3
"""With a thin link to the cluster, a backlog of 6,000 messages stops the MQTT bridge for good, though the link can
carry it in a minute.

Promise: P111 (docs/sensors/mqtt.md): "a restart of the bridge or the servers loses nothing".

Steps: The bridge reaches the cluster over an uplink of 64 kbit/s, which is enough for 100 readings a second. While
it is stopped, 6,000 dated QoS 1 messages are published. It is started again. --control publishes the same number,
1,000 at a time while it runs. Env KBITS and SERVERS change the link and the cluster.

Expected: the backlog is saved in about 60 s. Got: "Cannot save readings, and will keep trying: no server answered in
time", and each try ends alike. Newer readings wait behind it.

Cause: Uploader.pushUntilAnswered repeats the same batch of BATCH_READINGS (5,000, about 390 kB) and never makes it
smaller. Pusher gives any batch 35 s, where a write gets more for its size. The feed's gateway uses the same
Uploader.

Showed: 3 of 3 runs, one of them with a packet filter as the limit in place of the relay. At 128 kbit/s to three
servers it showed through the relay, whose buffers are deep (2 of 2), and not through the filter (1 run).
"""

import time

from rig import BASE, Rig
from sources import (
    CONTROL,
    OneServer,
    Publisher,
    Relay,
    await_ready,
    log,
    os,
    register,
    start_bridge,
    start_broker,
    stop,
    values,
    verdict,
    within,
)

SERVERS = int(os.environ.get("SERVERS", 1))
BYTES_A_SECOND = int(os.environ.get("KBITS", 64)) * 125
BACKLOG = 6000
OPTIONS = ["--format", "json", "--topic", "docks/{id}", "--time-path", "/time"]

with Rig(SERVERS) if SERVERS > 1 else OneServer() as rig:
    ids = [f"a84041000181{n:04x}" for n in range(1000)]
    register(rig, ids)
    start_broker(rig)
    ports = {BASE + 5 + n: BASE + n for n in rig.servers}
    Relay(ports, up=BYTES_A_SECOND)
    start_bridge(rig, *OPTIONS, ports=ports)
    await_ready(rig, "bridge")
    if not CONTROL:
        stop(rig, "bridge")

    # A sensor's n-th message has the value n, so the sum of the values is how far the bridge has come.
    def saved():
        return sum(value or 0 for value in values(rig).values())

    for n in range(1, BACKLOG // len(ids) + 1):
        Publisher().publish([(f"docks/{id}", {"value": n, "time": time.time()}) for id in ids])
        if CONTROL:
            within(40, lambda: saved() == n * len(ids))
    if not CONTROL:
        start_bridge(rig, *OPTIONS, ports=ports)
        await_ready(rig, "bridge")
    began = time.time()
    within(130, lambda: time.sleep(2) or saved() == BACKLOG)
    print("\n".join(line[:200] for line in log(rig, "bridge").splitlines()[-6:]))
    verdict(
        saved() < BACKLOG,
        f"after {time.time() - began:.0f} s, {saved()} of {BACKLOG} messages are saved; "
        f"the link needs {BACKLOG * 78 / BYTES_A_SECOND:.0f} s for all",
    )
