#!/usr/bin/env python3
"""Importing parking bays' log of changes with a heartbeat inverts the kind's forecasts: taken bays are shown as
free, and free as taken.

Promises: P31 (probabilities hold within 3 points); docs/internals/forecasts.md: history may be "a log with a row for
each change and perhaps a heartbeat"; P49 (an ambiguous file changes nothing).
Steps: 300 bays, with stays of about 40 minutes. Import four days of history, with a row for each change and a
heartbeat every three hours by the device's clock. The import exits with 0. Search for free bays.
Expected: as without the heartbeat, where the likelier side is wrong for 22 bays, and 9 of the 10 that `top` gives
are free.
Got: it is wrong for 285 of 300, against each bay's own last row, and 1 of the 10 is free. With --repeats there is no
heartbeat, and 15% of the messages are logged again 3 s later: then 91 of the 92 predicted or rejected bays are
wrong.
Cause: Sampling.Early.showsLog holds only if under a tenth of the early rows repeat a value, and a heartbeat soon
after a change is such a row. The log is then trained on as samples, which teaches the kind's network that the next
reading always differs. It showed in every run. With --control there is no heartbeat.
"""

import random
import sys
import time

from common import CONTROL, Lone, place, register, require, run, search

HEARTBEAT = 3 * 3600


def check():
    dice = random.Random(1)
    ids = [f"bay{n}" for n in range(300)]
    now, changes = int(time.time()), {}

    def state(id, at):
        return [value for since, value in changes[id] if since <= at][-1]

    with Lone() as rig:
        register(rig, [{"id": id, "kind": "parking-bay", "reads_per_hour": 0, **place(n)} for n, id in enumerate(ids)])
        with open(rig.folder + "/history.csv", "w") as file:
            file.write("id,time,value\n")
            for id in ids:
                changes[id] = [(now - 4 * 86400, dice.randrange(2))]
                while changes[id][-1][0] < now + 3600:  # A stay lasts about 40 minutes on average.
                    changes[id].append(
                        (changes[id][-1][0] + 60 + int(dice.lognormvariate(7.3, 0.9)), 1 - changes[id][-1][1])
                    )
                times = {at for at, _ in changes[id]}
                if "--repeats" in sys.argv:
                    times |= {at + 3 for at in sorted(times) if dice.random() < 0.15}
                elif not CONTROL:
                    times |= set(range(now - 4 * 86400 + dice.randrange(HEARTBEAT), now, HEARTBEAT))
                file.writelines(f"{id},{at},{state(id, at)}\n" for at in sorted(times) if at <= now)
        code, said = rig.command("import", "history.csv", "--history", "--rows", "changes")
        print(said)
        if code == 1:
            return False  # A refusal keeps the promise.
        require(code == 0, "the import failed")
        rows = search(rig, "kind=parking-bay&gte=1")
        wrong = [id for id in ids if (rows[id]["probability"] > 0.5) != state(id, time.time())]
        stated = sum(min(row["probability"], 1 - row["probability"]) for row in rows.values())
        sure = [id for id in ids if rows[id]["label"] != "unchecked"]
        print(
            f"The likelier side is wrong for {len(wrong)} of {len(ids)} bays. By their probabilities, {stated:.0f} should be."
        )
        print(f"Of the {len(sure)} that are predicted or rejected, {len(set(sure) & set(wrong))} are wrong.")
        top = search(rig, "kind=parking-bay&gte=1&mode=top&lat=51.52&lon=-0.17&radius=5km")
        print(f"Of the {len(top)} nearest free bays by `top`, {sum(state(id, time.time()) for id in top)} are free.")
        return len(wrong) > stated + len(ids) / 4


run(check)
