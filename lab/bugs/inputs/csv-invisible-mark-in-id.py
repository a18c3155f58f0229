#!/usr/bin/env python3
"""An invisible mark at the edge of an id becomes part of the id, so the import silently makes a second sensor.

Page: docs/sensors/import.md: "To update the sensors, import the changed file." docs/reference/import-formats.md allows
byte-order marks and joined files. A no-break space at the edge of a cell, and a byte-order mark before a second header,
are dropped.

Steps: Docks d1 and d2 are registered. A file joined from two parts, each saved with a byte-order mark and only the
first with a header, gives d2 a new capacity.

Expected: d2 is updated, or the row is refused.

Got: Exit code 0 and "1 created". d2 is unchanged, and a twin with the id U+FEFF d2 stands beside it.

Cause: CellText.isSpace knows neither U+FEFF nor U+200B. CsvRows drops U+FEFF only from headers, although JsonRows drops
it from every line.

With --control, the second part has no mark. Exits with 1 while the fault is there, 0 when it is not, and 2 if the
set-up failed.
"""

import sys

import rig

CONTROL = "--control" in sys.argv


def load(r, text, *options):
    with open(r.folder + "/input.csv", "w", encoding="utf-8", newline="") as file:
        file.write(text)
    return r.command("import", "input.csv", "--refused", "refused.csv", *options)


def register(r, kind, places):
    """`places` gives the longitude and latitude of each id."""
    r.command("gateways", "put", "g")
    rows = "".join(f"{id},{lat},{lon},0\n" for id, (lon, lat) in places.items())
    code, said = load(r, "id,lat,lon,reads_per_hour\n" + rows, "--kind", kind, "--gateway", "g")
    assert code == 0, said


def check(r):
    register(r, "bike-dock", {"d1": (-0.12, 51.5), "d2": (-0.13, 51.5)})
    mark = "" if CONTROL else "\ufeff"
    code, said = load(
        r,
        f"\ufeffid,lat,lon,capacity\r\nd1,51.5,-0.12,20\r\n{mark}d2,51.5,-0.13,30\r\n",
        "--kind",
        "bike-dock",
        "--gateway",
        "g",
    )
    ids = sorted(feature["id"] for feature in r.must("GET", "/ogc/collections/bike-dock/items")["features"])
    print(f"Exit code {code}: {said}\nSensors: {ascii(ids)}")
    return ids == ["d1", "d2"]


class OneServer(rig.Rig):
    def create(self):
        self.start(1)
        rig.until(lambda: self.call("GET", "/v1/status")[0], "the server")
        self.command("create")
        self.heal()


if __name__ == "__main__":
    try:
        with OneServer(1, heap="500m") as cluster:
            held = check(cluster)
    except Exception as failure:
        print("The set-up failed:", repr(failure))
        sys.exit(2)
    print("Held." if held else "BROKEN.")
    sys.exit(0 if held else 1)
