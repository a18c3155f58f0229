#!/usr/bin/env python3
"""A history with two numbered quantities is still learnt as one, if a quantity's value often equals its number.

Promise: P49. docs/reference/import-formats.md: numbers count "under the other known names if they split the rows into
steady series". The quantities here keep a steady pace, and have unlike values.

Steps: A dock's history has 0 to 4 bikes under key 1, and a battery of 90 to 99 under key 2, each every ten minutes.
Import it with --history. With --control the keys are 11 and 12.

Expected: refused, as the control is. Got: exit code 0, and the dock is expected to hold dozens of bikes.

Cause: Labels drops a label that equals its row's value. That leaves gaps in the series of key 1, so it is not steady.

It uses connectors/sources.py.
"""

import random
import time

from sources import CONTROL, OneServer, iso, register, search, verdict

with OneServer() as rig:
    register(rig, ["dock"])
    dice, now = random.Random(1), int(time.time())
    with open(rig.folder + "/history.csv", "w") as file:
        file.write("id,time,value,key\n")
        for back in range(288, -1, -1):
            file.write(f"dock,{iso(now - 65 - 600 * back)},{dice.randint(0, 4)},{1 + 10 * CONTROL}\n")
            file.write(f"dock,{iso(now - 5 - 600 * back)},{dice.randint(90, 99)},{2 + 10 * CONTROL}\n")
    code, said = rig.command("import", "history.csv", "--history")
    print(said)
    row = search(rig, "kind=bike-dock&gte=10&fields=label,probability,expected")["dock"]
    verdict(code == 0, f"the import exits with {code}, and a dock with at most 4 bikes is {row}")
