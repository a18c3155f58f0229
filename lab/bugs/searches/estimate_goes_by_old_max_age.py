#!/usr/bin/env python3
"""For up to a second, an estimate has no `doubt` about evidence that is older than its kind's `max_age_s`.

Promise: P31 (docs/apps/search.md, "Look up one sensor": `doubt` says when a search would not trust the forecast),
and P80 (a change to a kind gets its 200 once every shard uses it).

Steps: one server, no fault. River gauges last read 2,000 s ago, where `max_age_s` is 900.
1. Raise `max_age_s` to 3,000, and lower it to 900 again. After the 200, ask for an estimate.
2. Split the shard, while asking for estimates.
With --control, the kind is put again unchanged, and there is no split.

Expected: `doubt: "old-evidence"` every time.
Got: `doubt: null` after the change, and after a split, in which no setting changed at all.

Cause: Estimates.make goes by EvidenceAge.maxAgeMillis. A search refreshes that first (LocalParts.followMetadata),
but an estimate relies on ShardUpkeep.run, once a second. A state that is rebuilt, as by a split or a compaction,
starts with 3,600 s.

How often: every run, and after nearly every change or split.
"""

import threading
import time

from common import CONTROL, Lone, push, run


def check():
    with Lone() as rig:
        ids = [f"g{i}" for i in range(200)]
        rig.must(
            "POST",
            "/v1/sensors",
            [
                {"id": id, "kind": "river-gauge", "reads_per_hour": 0, "lat": 51 + i * 1e-3, "lon": -0.12}
                for i, id in enumerate(ids)
            ],
        )
        push(rig, dict.fromkeys(ids, 1.5), ago=2000)
        kind = {"unit": "m", "family": "continuous", "min": -100, "max": 900}

        def is_trusted():
            status, estimate = rig.call("GET", "/v1/sensors/g0/estimate?gte=1")
            return status == 200 and estimate["doubt"] is None

        after_change = 0
        for _ in range(4):
            rig.must("PUT", "/v1/kinds/river-gauge", {**kind, "max_age_s": 900 if CONTROL else 3000})
            time.sleep(2.5)
            rig.must("PUT", "/v1/kinds/river-gauge", {**kind, "max_age_s": 900})
            after_change += is_trusted()
        time.sleep(3)

        def split():
            for _ in range(4):
                if not CONTROL:
                    rig.call("POST", "/v1/splits", {"count": 8})
                time.sleep(2)

        splitter = threading.Thread(target=split)
        splitter.start()
        beside_splits = []
        while splitter.is_alive():
            beside_splits.append(is_trusted())
            time.sleep(0.02)
    print(
        f"No doubt after {after_change} of 4 changes, and in {sum(beside_splits)} of {len(beside_splits)} estimates afterwards"
    )
    return after_change > 0 or any(beside_splits)


run(check)
