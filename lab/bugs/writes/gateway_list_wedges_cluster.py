#!/usr/bin/env python3
"""One list of gateways that is within the limits stops all writes, and restarting the servers does not help.

Promise: P45 and P147 (docs/reference/limits.md: a list of gateways may have 8 MiB, and loads all or none), P67 (a
filling heap leads to refusals), and P50 (healthy within 90 s with no operator).

Steps, with no fault: three servers with heaps of 600 MB get one POST /v1/gateways of 450,000 gateways that only
push, in 7.2 MiB. If no write succeeds for 60 s after its reply, all three are restarted, and get 90 s more.

Expected: a 200, or a refusal such as a 413, and writes go on.
Got: a 503 after 35 s. From then on the metadata has no leader, and every write of a sensor gets a 503, also after
the restart.

Cause: CatalogRoutes.putGateways makes one log entry, with two metadata entries for each gateway. Nothing limits the
number of gateways, or asks HeapRoom, as KindWriter does for kinds. Applying it (MetadataMachine.apply, and
MetadataCache.adopt for a second Topology) fills the heap. Servers collect garbage without end, or exit with code 3
(out of memory), and do so again after a start.

How often: 3 of 3 runs; 100,000 gateways load. Larger heaps were not tried. --control loads 400 gateways.
"""

import time

from kit import CONTROL
from rig import Rig

PUT = ("PUT", "/v1/sensors/a", {"kind": "bike-dock", "lat": 1, "lon": 1, "reads_per_hour": 0})
with Rig(3) as rig:

    def takes_writes(seconds):
        """Whether all three servers take a write, twice in a row."""
        end, good = time.time() + seconds, 0
        while time.time() < end and good < 2:
            good = good + 1 if all(rig.call(*PUT, server=n, timeout=10)[0] == 200 for n in rig.servers) else 0
            time.sleep(3)
        return good == 2

    rig.must(*PUT)
    body = "".join('{"id":"g%d"}\n' % n for n in range(400 if CONTROL else 450_000))
    print(len(body), "bytes:", rig.call("POST", "/v1/gateways", body, timeout=40))
    if takes_writes(60):
        print("Writes go on")
        raise SystemExit(0)
    print("No writes for 60 s. Exit codes:", [rig.processes[n].poll() for n in rig.servers])
    rig.kill(*rig.servers)
    for n in rig.servers:
        rig.start(n)
    print("After a restart of all three,", "writes go on" if takes_writes(90) else "still no writes for 90 s")
    print("Exit codes:", [rig.processes[n].poll() for n in rig.servers], rig.call(*PUT, timeout=5))
    raise SystemExit(1)
