#!/usr/bin/env python3
"""If a sensor's attribute changes between two pages, the later page forgets all that is known of it.

Promise: P11 (docs/reference/guarantees.md: later pages list the sensors "with current labels"), P18 and P25 (a
sensor that is out of service has probability 0 and matches nothing; null is for one of which nothing is known), and
P93 (docs/apps/gis.md: `out_of_service` is "whether the sensor or the operator has said so").

Steps: one server, no fault. Six docks have 15 bikes, and the operator has marked six others as out of service. Take
the first page of a search, and of the OGC layer. Set an attribute that neither filters by, on every dock. Take the
other pages. With --control, the docks' names are changed instead.

Expected: six predicted matches and six rejected docks, and in the layer six with `out_of_service: true`.
Got: every dock on a later page is `unchecked`, with a null probability, no reading and the reason `no-model` ("It
has never been read"). The layer says `out_of_service: false` for the closed docks, and has no value for the others.

Cause: Registrar.place gives the sensor a new slot, and the cursor finds the old one. Verdicts.giveOne makes every
retired slot unchecked with NaN, without a look at the live slot or at the flags. Feature.of derives `out_of_service`
from a probability of 0. journal/bugs/later-page-stale-label.md names the unchecked label as a cost, but no page for
users does.

How often: every run.
"""

from common import CONTROL, Lone, push, run


def check():
    with Lone() as rig:
        docks = [
            {
                "id": f"{state}{i}",
                "kind": "bike-dock",
                "reads_per_hour": 0,
                "lat": 51.5 + i * 1e-4,
                "lon": -0.12,
                "out_of_service": state == "closed",
            }
            for i in range(6)
            for state in ("open", "closed")
        ]
        rig.must("POST", "/v1/sensors", docks)
        push(rig, {dock["id"]: 15 for dock in docks})
        pages = [rig.must("GET", "/v1/search?kind=bike-dock&gte=5&limit=2")]
        layers = [rig.must("GET", "/ogc/collections/bike-dock/items?limit=2")]
        for dock in docks:
            rig.must(
                "PATCH",
                "/v1/sensors/" + dock["id"],
                {"name": "night"} if CONTROL else {"attributes": {"tariff": "night"}},
            )

        def follow(pages, link_in):
            while link := link_in(pages[-1]):
                status, page = rig.call("GET", link)
                if status != 200:  # A refusal keeps the promise.
                    break
                pages.append(page)

        follow(pages, lambda page: page["next"])
        follow(layers, lambda page: next((link["href"] for link in page["links"] if link["rel"] == "next"), None))
    unknown = [
        (row["id"], row["label"], row.get("reason"))
        for page in pages
        for row in page["candidates"]
        if row["probability"] is None
    ]
    reopened = [
        feature["id"]
        for page in layers
        for feature in page["features"]
        if feature["id"].startswith("closed") and feature["properties"]["out_of_service"] is False
    ]
    print("Rows of which nothing is known:", unknown)
    print("Closed docks that the layer shows as in service:", reopened)
    return bool(unknown or reopened)


run(check)
