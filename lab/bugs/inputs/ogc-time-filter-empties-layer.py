#!/usr/bin/env python3
"""In GDAL, a filter for sensors last read before some time gives an empty layer, with no error.

Page: docs/apps/gis.md offers last_taken_at as a column, and warns that readings may be old. Finding the silent sensors
is the first use of it.

Steps: Of three gauges, two last pushed three hours ago. ogr2ogr saves the layer with -where "last_taken_at < 'AN HOUR
AGO'".

Expected: Those two gauges.

Got: None, and exit code 0.

Cause: GDAL (seen with 3.6) sends a filter on any date column as datetime=../TIME. TimeFilter.earliestForecast takes
datetime for the time of the forecast, so OgcRoutes.page answers a past interval with an empty page and a 200. The page
says that of datetime, but not that a filter on a column turns into it.

With --control, the filter is age_s > 3600. Exits with 1 while the fault is there, 0 when it is not, and 2 if the set-up
failed. Needs ogr2ogr.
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
    now = time.time()
    register(r, "river-gauge", {"weir": (-0.12, 51.5), "lock": (-0.13, 51.5), "ford": (-0.14, 51.5)})
    r.must(
        "POST",
        "/v1/readings",
        [
            {"id": id, "value": 1.5, "taken_at": iso(now - age)}
            for id, age in (("weir", 5), ("lock", 10800), ("ford", 10800))
        ],
    )
    where = "age_s > 3600" if CONTROL else f"last_taken_at < '{iso(now - 3600)}'"
    found = sorted(id for id, in layer(r, "river-gauge", "silent", "-where", where).execute("select id from layer"))
    print(where, "gives", found)
    return found == ["ford", "lock"]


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
