#!/usr/bin/env python3
"""An app far under its share gets 429s and long waits for a city-wide count, because another app is overloaded.

Promise: P68 (docs/reference/limits.md: an overloaded server answers 429 only to apps over their share; apps share
each loop evenly).

Steps: a quiet app counts the free bays of the whole city four times a second, with a quota of 100. A greedy app
makes the same count, and also sends bursts of costly searches. With --control the greedy app counts with another
threshold; the load is the same.

Expected, and got with --control: only the greedy app is refused. Got: 14% to 41% of the quiet app's counts get a 429.
Requests with no key can do this to every app, since counts have few distinct thresholds.

Cause: Coordinator.search shares a count's work by its Query alone (SingleFlightCache). The job waits in the line of
whichever app asked first, and its delay and its refusal go to every app that joined it. LocalParts.totals is keyed
likewise.

How often: every run.
"""

import collections
import threading
import time

from common import CONTROL, Lone, require, run, send

COUNT = "/v1/search?kind=parking-bay&mode=count&gte="
BURST = 3000


def check():
    with Lone("--threads", "2", heap="900m") as rig:
        rig.register(
            [
                {
                    "id": f"bay-{i}",
                    "kind": "parking-bay",
                    "lat": 51.1 + i // 200 * 0.001,
                    "lon": i % 200 * 0.001,
                    "reads_per_hour": 0,
                    "attributes": {"zone": "a"},
                }
                for i in range(20000)
            ],
            10000,
        )
        greedy, quiet = rig.key("greedy", queries_per_s=5000), rig.key("quiet", queries_per_s=100)
        ring = (
            "[0,51],[0.3,51],"
            + "".join(f"[{0.3 - i * 0.003:.3f},{51.3 if i % 2 else 51.05}]," for i in range(100))
            + "[0,51]"
        )
        body = ('{"intersects":{"type":"Polygon","coordinates":[[' + ring + "]]}}").encode()
        rig.must("POST", COUNT + "1", body, headers=greedy)
        rig.must("GET", COUNT + "1", headers=quiet)
        results, stop = [], threading.Event()

        def ask(headers, threshold, into):
            start = time.time()
            into.append((rig.call("GET", COUNT + threshold, headers=headers)[0], time.time() - start))

        def steadily(headers, threshold, gap, into):
            while not stop.wait(gap):
                threading.Thread(target=ask, args=[headers, threshold, into]).start()

        threading.Thread(target=steadily, args=[greedy, "2" if CONTROL else "1", 0.02, []]).start()
        threading.Thread(target=steadily, args=[quiet, "1", 0.25, results]).start()
        theirs = collections.Counter()
        try:
            for _ in range(4):
                connections = [
                    send("POST", COUNT + "1", {**greedy, "Content-Length": len(body)}, body) for _ in range(BURST)
                ]
                for connection in connections:
                    theirs[connection.recv(1 << 16)[9:12].decode()] += 1
                    connection.close()
                time.sleep(2)
        finally:
            stop.set()
        time.sleep(4)
        print("The greedy app's polygons:", dict(theirs))
        require(theirs["429"], "the greedy app was never overloaded")
        statuses = collections.Counter(status for status, _ in results)
        print(
            f"The quiet app's counts: {dict(statuses)}; {sum(took > 1 for _, took in results)} took over 1 s, the longest {max(took for _, took in results):.1f} s"
        )
        return statuses[429] > 0


run(check)
