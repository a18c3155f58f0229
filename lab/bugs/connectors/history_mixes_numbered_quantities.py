#!/usr/bin/env python3
"""A history with two quantities is still learnt as one, if its `key`, `_field` or `topic` names them by numbers.

Promise: P49. docs/reference/import-formats.md: a column "such as `_field` or `key` that differs within a sensor" needs
--where. "What an import cannot detect" excuses numbers for names only "under a column name that the import does not know".

Steps: Import four files with --history. Each has a gauge at 0.4 m, and its battery of 3.6 V, at a steady pace. They are
told apart by LwM2M's numbers, or by a channel's. With --control each name has a letter before it.

Got: exit code 0 for each, and the gauges are predicted to be over 1 m.

Cause: Labels.isWord wants a letter under the names that it knows, even under _field. Since 773d6cca that also holds for
a topic that starts with a slash, such as /3319/0/5700, which counted before.

It uses connectors/sources.py.
"""

import time

from sources import CONTROL, OneServer, iso, register, search, verdict

CASES = {
    "key": ("key", "5700", "5601"),
    "field": ("_field", "1", "2"),
    "topic": ("topic", "3319/0/5700", "3316/0/5700"),
    "path": ("topic", "/3319/0/5700", "/3316/0/5700"),
}

with OneServer() as rig:
    wrong = []
    for id, (column, level, battery) in CASES.items():
        register(rig, [id], "river-gauge")
        now = int(time.time())
        rows = [(300 + 600 * n, 0.4, level) for n in range(144)] + [(5 + 3600 * n, 3.6, battery) for n in range(24)]
        with open(rig.folder + "/history.csv", "w") as file:
            file.write(f"id,time,value,{column}\n")
            file.writelines(f"{id},{iso(now - age)},{value},{'r' * CONTROL}{word}\n" for age, value, word in rows)
        code, _ = rig.command("import", "history.csv", "--history")
        if code == 0 and search(rig, "kind=river-gauge&gte=1")[id]["label"] == "predicted-match":
            wrong.append(id)
    verdict(wrong, f"gauges that match by their battery: {wrong}")
