#!/usr/bin/env python3
"""A history with two quantities is still learnt as one, though its `key`, `_field` or `topic` differs within a sensor.

Promise: P49. docs/reference/import-formats.md: a column "such as `_field` or `key` that differs within a sensor" needs
--where. "What an import cannot detect" excuses only a column whose name the import does not know.

Steps: Import five files with --history. Two taken bays have the key "free" and "battery_ok": one is nearly always taken, and
the other has lost every seventh message. Three gauges at 0.4 m also have a battery of 3.6 V: with one row of each key, with
topics that begin with the device's EUI, and with the _field "3v3". With --control the column is called parameter.

Got: exit code 0 for each. Both bays are predicted to be free, and the gauges to be over 1 m.

Cause: For two states, Labels.requireOneQuantity needs a steady pace under both words, and each state in over a tenth of one
word's rows. Single rows count only under _field. Labels.of skips a cell that starts with a digit, even under _field.

It uses connectors/sources.py.
"""

import time

from sources import CONTROL, OneServer, iso, register, search, verdict


def day(value, word, battery, lost=lambda n: False):
    """Rows as an age, a value and a word."""
    own = [(300 + 600 * n, value(n), word) for n in range(144) if not lost(n)]
    return own + [(5 + 3600 * n, *battery) for n in range(24)]


CASES = {
    "busy": ("parking-bay", "key", day(lambda n: int(n % 20 == 10), "free", (1, "battery_ok"))),
    "lossy": ("parking-bay", "key", day(lambda n: n // 7 % 2, "free", (1, "battery_ok"), lambda n: n % 7 == 3)),
    "single": ("river-gauge", "key", [(300, 0.4, "level"), (5, 3.6, "battery")]),
    "eui": ("river-gauge", "topic", day(lambda n: 0.4, "70b3d5/level", (3.6, "70b3d5/battery"))),
    "volts": ("river-gauge", "_field", day(lambda n: 0.4, "level", (3.6, "3v3"))),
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
        if code == 0 and search(rig, f"kind={kind}&gte=1")[id]["label"] == "predicted-match":
            wrong.append(id)
    verdict(wrong, f"sensors that match by their battery: {wrong}")
