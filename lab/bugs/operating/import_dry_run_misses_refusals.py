#!/usr/bin/env python3
"""`import --dry-run` of a large file exits with 0, and the import then refuses the rows whose devices have no room.

Promise: P45 and P124 (docs/sensors/import.md: a dry run checks a file before it is imported).

Steps:
  1. A file has 12,000 sensors. Its first 50 and its last 50 share devices in pairs, each with 20 reads an hour.
  2. Import it with --dry-run, and then without.

Expected: the same exit code. Got: 0, and then 3 with 50 rows refused.

Cause: DryShares lasts for one request, and SensorImport sends a file in several.

With --control the pairs are side by side in the file.
"""

import sys

from common import Lone, give_up

with Lone() as rig:
    rig.add_gateway(paused=True)
    first, second = ([f"{side}{n},51.5,-0.12,20,pole{n}" for n in range(50)] for side in "ab")
    others = [f"d{n},{51.4 + n / 1e5:.5f},-0.12,20," for n in range(11_900)]
    rows = first + second + others if "--control" in sys.argv else first + others + second
    with open(rig.folder + "/docks.csv", "w") as file:
        file.write("\n".join(["id,lat,lon,reads_per_hour,device", *rows, ""]))
    codes = []
    for more in ["--dry-run"], []:
        code, said = rig.command("import", "docks.csv", "--kind", "bike-dock", "--gateway", "g", *more)
        print(f"import {more} exited with {code}: {said[:600]}")
        codes.append(code)
    if codes[1] != 3:
        give_up("the import refused no row")
    sys.exit(0 if codes[0] == codes[1] else 1)
