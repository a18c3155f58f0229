#!/usr/bin/env python3
"""If a reopening with no value overtakes a count and its correction, the correction is acknowledged and dropped.

Promise: P108, and docs/reference/pushes.md: a push "is safe to repeat, in any order". A line with a later as_of and the
taken_at of the last push "replaces that push".

Steps: A source states 20 bikes, corrects that to 0 ten seconds later, and then says "out_of_service": false with no value.
The last line arrives first, and the other two in their own order. With --control all arrive in order.

Expected: 0 bikes, or unchecked. Got: a predicted match with 20 bikes, also after every line has been repeated.

Cause: noteReopening stores the reopening's as_of as a negative number. The first count turns it positive, by
Math.max(asOfMillis, -lastAsOfMillis), though that count is no statement of that time. The correction then seems out of date.

It uses connectors/sources.py.
"""

import time

from sources import CONTROL, OneServer, iso, register, search, verdict

with OneServer() as rig:
    register(rig, ["dock"])
    start = int(time.time()) - 40
    line = {"id": "dock", "out_of_service": False}
    count = {**line, "value": 20, "taken_at": iso(start), "as_of": iso(start + 10)}
    correction = {**count, "value": 0, "as_of": iso(start + 20)}
    reopening = {**line, "taken_at": iso(start + 30), "as_of": iso(start + 30)}
    lines = [count, correction, reopening] if CONTROL else [reopening, count, correction]
    for one in lines * 2:
        print(rig.must("POST", "/v1/readings", [one]))
    row = search(rig)["dock"]
    verdict(row["label"] == "predicted-match", f"the dock with no bikes is {row}")
