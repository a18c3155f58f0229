#!/usr/bin/env python3
"""One feature with an empty geometry makes a whole layer unusable as a search area.

Page: docs/apps/shapes.md takes a file "as saved from QGIS", and its table of refusals lacks this case. GDAL writes
"coordinates": [] for an empty geometry, and RFC 7946 (3.1) lets a reader take that for null. A null geometry is
skipped.

Steps: A collection has a district, and a MultiPolygon with no coordinates.

Expected: The dock in the district.

Got: A 400: "has an empty list of coordinates", which does not say which feature.

Cause: GeoJsonReader.readCoordinates refuses an empty list at any depth.

With --control, the empty geometry is null. Exits with 1 while the fault is there, 0 when it is not, and 2 if the set-up
failed.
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


def collection(*geometries):
    return {
        "type": "FeatureCollection",
        "features": [{"type": "Feature", "properties": {}, "geometry": g} for g in geometries],
    }


def inside(r, body):
    """The ids in a shape, or the refusal."""
    status, answer = r.call(
        "POST", "/v1/search?kind=bike-dock&gte=1", body, headers={"Content-Type": "application/json"}
    )
    assert status in (200, 400), (status, answer)
    return (
        sorted(found["id"] for found in answer["candidates"] + answer["rejected"])
        if status == 200
        else answer["detail"]
    )


def check(r):
    register(r, "bike-dock", {"in": (-0.13, 51.503), "out": (-0.2, 51.503)})
    district = {
        "type": "MultiPolygon",
        "coordinates": [[[[-0.14, 51.5], [-0.12, 51.5], [-0.13, 51.51], [-0.14, 51.5]]]],
    }
    found = inside(
        r, {"intersects": collection(district, None if CONTROL else {"type": "MultiPolygon", "coordinates": []})}
    )
    print(found)
    return found == ["in"]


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
