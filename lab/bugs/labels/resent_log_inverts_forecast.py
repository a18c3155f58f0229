#!/usr/bin/env python3
"""A log of changes whose messages are sent again after over 30 s inverts the kind's forecasts.

Promises: P31 (probabilities hold within 3 points); P49 (an ambiguous file changes nothing); docs/sensors/history.md:
"A log may also have heartbeats and repeated messages".
Steps: 300 bays have stays of about 40 minutes, and send each change twice, 45 s apart. Import four days of that, and
search for free bays. With --heartbeat, half are sent again after 60 s, and there is an hourly heartbeat.
Expected: as without repeats, or a refusal that names --rows. Got: exit 0, and the likelier side is wrong for 254 of
300 bays (269 with --heartbeat, where 34 of 36 sure labels are wrong).
Cause: by reading, RowEvidence.withoutEchoes drops only repeats within 30 s. Later ones are early rows that repeat,
so showsSamples holds for the sensor. Sampling.interpret lets that overrule the kind, even where the import has just
said that the rows "are a log of changes". With --control nothing is repeated.
"""

import random
import sys
import time

from common import CONTROL, Lone, place, register, require, run, search

HEARTBEAT = 3600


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
                if "--heartbeat" in sys.argv and not CONTROL:
                    times |= {at + 60 for at in sorted(times) if dice.random() < 0.5}
                    times |= set(range(now - 4 * 86400 + dice.randrange(HEARTBEAT), now, HEARTBEAT))
                elif not CONTROL:
                    times |= {at + 45 for at in times}
                file.writelines(f"{id},{at},{state(id, at)}\n" for at in sorted(times) if at <= now)
        code, said = rig.command("import", "history.csv", "--history", "--rows", "changes")
        print(said)
        if code == 1 and "--rows" in said:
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
