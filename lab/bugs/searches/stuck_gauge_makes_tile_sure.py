#!/usr/bin/env python3
"""With `reject_below=0`, a stuck gauge still makes its cell and its dot look surely safe.

Promise: docs/apps/tiles.md: "a stuck gauge never makes its cell look safe". A tile takes `reject_below`, and 0 is the
cautious choice of an app that wants no gauge to be called safe by a forecast.

Steps: one server. For three days `jammed` has said exactly 1.05 m, and its estimate has the doubt `stuck`. Fetch the
tile in which it is alone, for a flood (`gte=1.6&reject_below=0`). With --control the tile has the default threshold.

Expected: no `probability`, as a count with the same parameters has none.
Got: 0.0001 for the flood, in the cell and in the point. The guide's map shades by that alone.

Cause: TileEncoder.shownChance hides a figure only if Query.labelFor calls it sure, and with this threshold no low
figure is. TileGrid sums each sensor's probability, and not its trustedChance as counts and groups do.
"""

from merged_kit import CONTROL, OneServer, add_gauges, require, run, tile


def check():
    with OneServer() as rig:
        query = "kind=river-gauge&gte=1.6" + ("" if CONTROL else "&reject_below=0")
        layers = tile(rig, 18, add_gauges(rig), query)
        require([point["id"] for point in layers["sensors"]] == ["jammed"], layers)
        count = rig.must("GET", f"/v1/search?{query}&where.reach=j&mode=count&at_least=1")
        print(query, layers, "and a count says", count.get("probability"))
        return any(feature.get("probability", 1) < 0.01 for feature in layers["cells"] + layers["sensors"])


run(check)
