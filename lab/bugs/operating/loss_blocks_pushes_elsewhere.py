#!/usr/bin/env python3
"""While one shard's sensors are missing, a push request anywhere hangs and fails if one of its lines has an unknown id.

Promise: P62 (docs/operating/runbooks/missing-sensors.md: after a shard is lost, answers and writes elsewhere go on) and
P126 (docs/reference/pushes.md: a line for an unknown sensor is refused alone).

Steps:   1. Four servers with replicas=3. Lose the three that hold one kind's shard, and run `servers recover` to its
end.      No restore is begun.   2. Push two lines: one for an intact sensor of another kind, and one for an id that
was never registered.   3. Give `harbinger push` the same unknown id on its standard input, and then a reading of an
intact sensor every 0.2 s.

Expected: a 200 at once, with the unknown id in `refused`, as before the loss. The stream's readings are saved.
Got: a 503 after 30 s, for every repeat. The stream stops behind that request, and the intact sensor keeps its old
value. It lasts until the operator has restored or abandoned the missing sensors. The id of a missing sensor takes
the same path.

Cause: PushWriter.homeless holds every id with no home while ClusterEntry.restoring is set, and RecoveryFinalizer.ending
sets that for a mere loss too.

It showed in 2 of 2 runs.
With --control the unknown id is left out.
"""

import json
import os
import subprocess
import sys
import time

from common import load, recover_on, stamp, three_copies
from rig import BASE, HARBINGER, Rig

control = "--control" in sys.argv
KINDS = ["bike-dock", "air-monitor", "river-gauge"]

with Rig(4, "300m") as rig:
    load(
        rig,
        "/v1/sensors",
        [{"id": kind, "kind": kind, "lat": 51.5, "lon": -0.12, "reads_per_hour": 0} for kind in KINDS],
    )
    survivor, intact, _ = three_copies(rig, KINDS)
    rig.kill(*(n for n in rig.servers if n != survivor))
    print(recover_on(rig, survivor))
    time.sleep(2)

    def line(id, value):
        return {"id": id, "value": value, "taken_at": stamp()}

    stranger = [] if control else [line("never-registered", 1)]
    began = time.time()
    status, reply = rig.call("POST", "/v1/readings", [line(intact, 1)] + stranger, server=survivor)
    print(f"The push got {status} after {time.time() - began:.1f} s: {reply}")

    environment = {
        **os.environ,
        "JAVA_OPTS": "-Xmx200m",
        "HARBINGER_TOKEN": rig.token,
        "HARBINGER_URL": f"http://127.0.0.1:{BASE + survivor}",
    }
    rig.processes["push"] = stream = subprocess.Popen(
        [HARBINGER, "push"], stdin=subprocess.PIPE, env=environment, text=True
    )
    for one in stranger:
        print(json.dumps(one), file=stream.stdin, flush=True)
    for value in range(2, 101):
        time.sleep(0.2)
        print(json.dumps(line(intact, value)), file=stream.stdin, flush=True)
    time.sleep(5)
    shown = (rig.must("GET", "/v1/sensors/" + intact, server=survivor)["reading"] or {}).get("value")
    print("5 s after the stream sent 100, the intact sensor shows", shown)
    sys.exit(0 if status == 200 and shown == 100 else 1)
