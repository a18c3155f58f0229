#!/usr/bin/env python3
"""Once an app's allowance is spent, `top` with `confidence=1` skips its nearest matches, or lists them out of order.

Promise: P16, P17 and P26 (docs/reference/search-api.md; openapi.yaml, `confidence`): `top` lists the nearest first
and skips no nearer match, and a spent allowance only makes more sensors unchecked. No reply is late here, since
nobody is asked.

Steps: one server and one gateway, no fault. Docks a (10 m) and b (20 m) can be read, and c (300 m) is paused. All
have 15 bikes. An app spends its allowance for strict searches on 600 docks that are 5 km away, and goes on asking
about those. It also asks for the nearest two, with `confidence=1`. With --control, it asks only that. There are six
such trios, since a search now and then gets the one read that the allowance has just gained.

Expected: a and then b, whether verified or unchecked for `budget`.
Got: c and then a, both unchecked for `budget`. b is missing, and the answer is complete.

Cause: PartMaker.plan looks up no refusal for a read with Purpose.VERIFY. So TopRows takes a and b for late
(`not-waited`), and cuts the rows on that. Waits.explain rewrites the reason only afterwards, and Ranking.best does
not sort a lone part.

How often: every run, in about five of its six searches.
"""

import threading
import time

from common import CONTROL, METER, Lone, push, require, run

TRIOS = [10_000 + 3000 * i for i in range(6)]
NEAR = {f"{id}{start}": start + meters for start in TRIOS for id, meters in (("a", 10), ("b", 20), ("c", 300))}
FAR = {f"f{i}": 5000 + i for i in range(600)}


def check():
    with Lone() as rig:
        docks = {**NEAR, **FAR}
        rig.start_gateway(dict.fromkeys(docks, 15))
        rig.must(
            "POST",
            "/v1/sensors",
            [
                {
                    "id": id,
                    "kind": "bike-dock",
                    "gateway": "g",
                    "paused": id[0] == "c",
                    "lat": 51.5 + meters * METER,
                    "lon": -0.12,
                }
                for id, meters in docks.items()
            ],
        )
        push(rig, dict.fromkeys(docks, 15))
        key = {"X-Api-Key": rig.must("PUT", "/v1/keys/app", {"queries_per_s": 500})["secret"]}

        def search(meters, more):
            return rig.call(
                "GET",
                f"/v1/search?kind=bike-dock&lat={51.5 + meters * METER}&lon=-0.12&radius=1km&gte=5"
                f"&confidence=1&{more}",
                headers=key,
            )[1].get("candidates", [])

        def keep_spending():
            while not done.wait(0.02):
                search(5000, "wait_ms=500")

        done = threading.Event()
        time.sleep(10)
        if not CONTROL:
            for _ in range(3):
                threading.Thread(target=keep_spending, daemon=True).start()
            end = time.time() + 90
            while len(rig.contacts) < 300 and time.time() < end:
                time.sleep(0.5)
        answers = [search(start, "mode=top&limit=2&wait_ms=4000") for start in TRIOS]
        done.set()
    require(all(answers), "a search failed")
    broken = False
    for start, rows in zip(TRIOS, answers):
        asked = len(rig.contacts[f"a{start}"] + rig.contacts[f"b{start}"])
        print(
            [(row["id"][0], row["distance_m"], row["label"], row.get("reason")) for row in rows],
            "after",
            asked,
            "reads",
        )
        broken |= not asked and any(row["id"][0] == "c" for row in rows)
    return broken


run(check)
