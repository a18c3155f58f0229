#!/usr/bin/env python3
"""A route that is cut at the antimeridian, as RFC 7946 (3.1.9) says to write it, is refused.

Page: docs/apps/shapes.md: "Several lines make one route if each begins where the one before it ends", and a shape that
crosses the antimeridian may be cut in two. Longitudes 180 and -180 are one place.

Steps: A MultiLineString runs from 179.9 to 180, and from -180 to -179.9. A dock lies on each part.

Expected: Both docks.

Got: A 400: "has lines that make no single route".

Cause: GeoJsonReader.joinedLines compares the ends with Point.equals.

With --control, it is one uncut line. Exits with 1 while the fault is there, 0 when it is not, and 2 if the set-up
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
    register(r, "bike-dock", {"west": (179.95, -16.8), "east": (-179.95, -16.8), "far": (179.5, -16.8)})
    lines = (
        [[[179.9, -16.8], [-179.9, -16.8]]]
        if CONTROL
        else [[[179.9, -16.8], [180, -16.8]], [[-180, -16.8], [-179.9, -16.8]]]
    )
    found = inside(r, {"intersects": {"type": "MultiLineString", "coordinates": lines}, "buffer_m": 100})
    print(found)
    return found == ["east", "west"]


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
