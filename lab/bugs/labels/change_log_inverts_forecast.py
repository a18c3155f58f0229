#!/usr/bin/env python3
"""A pure log of changes whose stays are of similar length inverts the forecasts: 279 of 286 sure labels are wrong,
most at 0.9999.

Promises: P31 (probabilities hold within 3 points); docs/sensors/history.md: the rows "can be regular samples or a
log with a row for each change"; P49 (an ambiguous file changes nothing).
Steps: 300 pumps each run for 20 to 40 minutes, and rest as long. Import three days of their changes, and search for
those that run.
Expected: under one wrong label, by the stated probabilities. Got: a pump that stopped 8 minutes ago is a predicted
match at 0.9998, though none in the file ever rested under 20 minutes.
Cause: Sampling.earlyOf looks only at gaps of under half the usual one. With none, the rows count as samples,
although not one of 43,000 repeats a value. The kind's network then learns that the next reading always differs. It
showed in every run. With --control the stays are of 5 to 55 minutes.
"""

import random
import time

from common import CONTROL, Lone, place, register, require, run, search


def check():
    dice = random.Random(1)
    ids = [f"pump{n}" for n in range(300)]
    with Lone() as rig:
        rig.must("PUT", "/v1/kinds/pump", {"unit": "running", "family": "two-state", "min": 0, "max": 1})
        register(rig, [{"id": id, "kind": "pump", "reads_per_hour": 0, **place(n)} for n, id in enumerate(ids)])
        now, changes = int(time.time()), {}
        with open(rig.folder + "/history.csv", "w") as file:
            file.write("id,time,value\n")
            for id in ids:
                at, state, changes[id] = now - 3 * 86400, dice.randrange(2), []
                while at < now + 3600:
                    changes[id].append((at, state))
                    at, state = at + dice.randint(300 if CONTROL else 1200, 3300 if CONTROL else 2400), 1 - state
                file.writelines(f"{id},{at},{state}\n" for at, state in changes[id] if at <= now)
        code, said = rig.command("import", "history.csv", "--history", "--rows", "changes")
        print(said)
        if code == 1:
            return False  # A refusal keeps the promise.
        require(code == 0, "the import failed")
        rows = search(rig, "kind=pump&gte=1")
        running = {id: [state for at, state in changes[id] if at <= time.time()][-1] for id in ids}
        sure = [id for id in ids if rows[id]["label"] != "unchecked"]
        wrong = [id for id in sure if (rows[id]["label"] == "predicted-match") != running[id]]
        stated = sum(min(rows[id]["probability"], 1 - rows[id]["probability"]) for id in sure)
        print(
            f"{len(sure)} pumps are predicted or rejected. By their probabilities {stated:.1f} should be wrong, and {len(wrong)} are."
        )
        for id in wrong[:3]:
            at, state = [change for change in changes[id] if change[0] <= now][-1]
            print(
                f"  {id} turned to {state} {time.time() - at:.0f} s ago and is {running[id]}:",
                rows[id]["label"],
                rows[id]["probability"],
            )
        return len(wrong) > stated + 0.1 * len(ids)


run(check)
