#!/usr/bin/env python3
"""A stuck gauge stops being stuck when its neighbours flood, though it has not moved. It then verifies as "low water".

Promise: P21 (a stuck sensor is unchecked, docs/reference/search-api.md); it stops being stuck "as soon as it moves"
(docs/internals/forecasts.md).
Steps: a gauge has read exactly 1.05 m for three days, and `sensors stuck` lists it. Its 60 neighbours rise by 1 m,
and are read. Then it is read, and says 1.05 m again.
Expected: it stays unchecked, and listed. Got: a verified-match for "under 1.6 m", rejected at 0.0007 for "1.6 m or
more", and no longer listed. The count of its unchanged readings starts from nothing, so it is trusted for hours,
which are those of the flood.
Cause: LevelShiftResponse.followed holds for a change of 0 (`>= 0`), so Forecaster.learnWithNeighbours calls
Track.jumpTo, which sets heldSeconds to 0. It showed in every run. With --control the neighbours do not rise.
"""

import random
import time

from common import CONTROL, Lone, place, register, require, run, search, summary
from rig import until


def check():
    dice = random.Random(1)
    ids = [f"g{n}" for n in range(60)]
    calm = {id: 1 + 0.1 * dice.random() for id in ids}
    with Lone() as rig:
        rig.start_gateway({**{id: round(calm[id] + (0 if CONTROL else 1), 3) for id in ids}, "jammed": 1.05})
        register(
            rig,
            [
                {"id": id, "kind": "river-gauge", "gateway": "g", "attributes": {"which": id[0]}, **place(n)}
                for n, id in enumerate(ids + ["jammed"])
            ],
        )
        rig.add_gateway(paused=True)
        now = int(time.time())
        with open(rig.folder + "/history.csv", "w") as file:
            file.write("id,time,value\n")
            for at in range(now - 300 - 20 * 3600, now, 600):
                file.writelines(f"{id},{at},{calm[id] + dice.gauss(0, 0.01):.3f}\n" for id in ids)
            for at in range(now - 300 - 5 * 86400, now, 600):
                file.write(f"jammed,{at},{1.05 + (dice.gauss(0, 0.01) if at < now - 3 * 86400 else 0):.3f}\n")
        code, said = rig.command("import", "history.csv", "--history")
        require(code == 0, said)

        def look(when):
            row = search(rig, "kind=river-gauge&lt=1.6&wait_ms=0&where.which=j")["jammed"]
            print(when, row["label"], row["probability"], row.get("reading"))
            print("  sensors stuck:", rig.command("sensors", "stuck")[1].replace("\n", "\n    "))
            return row["label"]

        require(look("Before, under 1.6 m:") == "unchecked", "the gauge is not stuck")
        rig.add_gateway(paused=False)
        until(
            lambda: search(rig, "kind=river-gauge&gte=1.6&confidence=1&wait_ms=4000&where.which=g")
            and all(rig.contacts[id] for id in ids),
            "reads of the neighbours",
            60,
        )
        early = len(rig.contacts["jammed"])
        strict = search(rig, "kind=river-gauge&lt=1.6&confidence=1&wait_ms=4000&where.which=j")["jammed"]
        print("With confidence=1:", strict, early)
        require(rig.contacts["jammed"], "the stuck gauge was not read")
        time.sleep(7)
        flooded = search(rig, "kind=river-gauge&gte=1.6&wait_ms=0")
        print("At 1.6 m or more: its neighbours are", summary(flooded, ids), "and it is", summary(flooded, ["jammed"]))
        return {look("After, under 1.6 m:"), strict["label"], flooded["jammed"]["label"]} != {"unchecked"}


run(check)
