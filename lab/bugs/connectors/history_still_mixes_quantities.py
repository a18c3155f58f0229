#!/usr/bin/env python3
"""A history with two quantities is still learnt as one if it is of bays, has one row for each, or has topics with a slash.

Promise: P49 (docs/reference/import-formats.md): a column "such as `_field` or `key` that differs within a sensor" needs
--where. "What an import cannot detect" excuses only a column whose name the import does not know.

Steps: Import three files with --history. An occupied bay has the _field "free" and "battery_ok". A gauge at 0.4 m has
only the last row of its _field "level" and "battery", as InfluxDB's last() gives. Another has a day of the topic
"/weir/level" and "/weir/battery". With --control the column is called parameter.

Got: exit code 0 for each. The bay is predicted to be free, and both gauges to be over 1 m.

Cause: Series skips Labels for a kind with two states, even under a likely name. Labels.requireOneQuantity needs a word
to repeat. Labels.of skips a cell that does not start with a letter.
"""

import time

from sources import CONTROL, OneServer, iso, register, search, verdict


def day(own, other):
    """Rows as an age, a value and a word."""
    return [(300 + 600 * n, *own(n)) for n in range(144)] + [(5 + 3600 * n, *other) for n in range(24)]


CASES = {
    "bay": ("parking-bay", "_field", day(lambda n: (n // 7 % 2, "free"), (1, "battery_ok"))),
    "lock": ("river-gauge", "_field", [(300, 0.4, "level"), (5, 3.6, "battery")]),
    "weir": ("river-gauge", "topic", day(lambda n: (0.4, "/weir/level"), (3.6, "/weir/battery"))),
}

with OneServer() as rig:
    wrong = []
    for id, (kind, column, rows) in CASES.items():
        register(rig, [id], kind)
        now = int(time.time())
        with open(rig.folder + "/history.csv", "w") as file:
            file.write(f"id,time,value,{'parameter' if CONTROL else column}\n")
            file.writelines(f"{id},{iso(now - age)},{value},{word}\n" for age, value, word in rows)
        code, _ = rig.command("import", "history.csv", "--history", "--rows", "samples")
        row = search(rig, f"kind={kind}&gte=1")[id]
        print("Exit code", code, row)
        if code == 0 and row["label"] == "predicted-match":
            wrong.append(id)
    verdict(wrong, f"sensors that match by their battery: {wrong}")
