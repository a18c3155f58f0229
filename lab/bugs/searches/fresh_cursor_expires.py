#!/usr/bin/env python3
"""A `next` link that is seconds old gets a 410, once its listing's first page is five minutes old. It takes six
minutes.

Promise: P12 (docs/apps/search.md, "Get every page": "A `next` normally works for five minutes or more";
docs/reference/guarantees.md, "Limits of promise 2"). No page says that the whole listing must end within five minutes.

Steps: one server, no fault. 400 docks. An app reads a page every 10 s. Just after its first page, the operator changes
an attribute of 100 docks. With --control, nothing is changed.

Expected: every link works, since each is used 10 s after it was given.
Got: 410 at about 310 s. So a reader that needs over five minutes never gets to the end, if such changes are usual.

Cause: TableCompaction keeps a dead slot for 300 s from its change (DEPARTURE_LIFE_NANOS). Every later cursor has the
first page's pins, and serving a page renews nothing.

How often: every run.
"""

import time

from common import CONTROL, Lone, require, run


def check():
    with Lone() as rig:
        docks = [
            {"id": f"d{i}", "kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5 + i * 1e-5, "lon": -0.12}
            for i in range(400)
        ]
        rig.must("POST", "/v1/sensors", docks)
        page = rig.must("GET", "/v1/search?kind=bike-dock&gte=5&limit=10")
        began = time.time()
        if not CONTROL:
            rig.must("POST", "/v1/sensors", [{**dock, "attributes": {"tariff": "night"}} for dock in docks[:100]])
        for number in range(2, 35):
            time.sleep(10)
            status, page = rig.call("GET", page["next"])
            if status != 200:
                break
        print(
            f"Page {number}, {time.time() - began:.0f} s after the first, by a link 10 s old: {status} {page.get('detail', '')}"
        )
    require(status in (200, 410), "a page failed")
    return status == 410


run(check)
