#!/usr/bin/env python3
"""The manual's ogr2ogr command saves the numeric columns as text, if no sensor on the first page has a value.
Filters on them are then wrong.

Page: docs/apps/gis.md: "Export a layer with GDAL" and "Read the columns".

Steps: Forty river gauges are registered. Three that are not on the first page of ten push 0.5, 9.5 and 12.5 m. The
layer is saved with ogr2ogr, without PAGE_SIZE as in the page's second example, and asked for last_value > 2.

Expected: Two gauges, from a numeric column.

Got: One gauge. The column is TEXT, so the one at 12.5 m is missed.

Cause: OgcRoutes.layer links to no schema (rel "describedby"), so GDAL guesses each type from the first page, where
Feature.Properties has only nulls. Seen with GDAL 3.6.

With --control, three on the first page push. Exits with 1 while the fault is there, 0 when it is not, and 2 if the
set-up failed. Needs ogr2ogr.
"""

import sqlite3
import subprocess
import sys
import time

import rig

CONTROL = "--control" in sys.argv


def iso(seconds, offset="Z", hours=0):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds + hours * 3600)) + offset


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


def layer(r, kind, name, *options):
    """Saves a layer as a GeoPackage with GDAL, and opens it."""
    path = f"{r.folder}/{name}.gpkg"
    subprocess.run(
        ["ogr2ogr", path, f"OAPIF:http://127.0.0.1:{rig.BASE + 1}/ogc", kind, "-nln", "layer", *options], check=True
    )
    return sqlite3.connect(path)


def check(r):
    register(r, "river-gauge", {f"g{n}": (-0.12 + n / 1000, 51.5) for n in range(40)})
    first = [feature["id"] for feature in r.must("GET", "/ogc/collections/river-gauge/items?limit=10")["features"]]
    ids = first + sorted({f"g{n}" for n in range(40)} - set(first))
    r.must(
        "POST",
        "/v1/readings",
        [
            {"id": id, "value": value, "taken_at": iso(time.time())}
            for id, value in zip(ids[:3] if CONTROL else ids[-3:], (0.5, 9.5, 12.5))
        ],
    )
    saved = layer(r, "river-gauge", "rivers")
    high = saved.execute("select last_value from layer where last_value > 2").fetchall()
    print("Over 2 m:", high, {column[1]: column[2] for column in saved.execute("pragma table_info(layer)")})
    return len(high) == 2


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
