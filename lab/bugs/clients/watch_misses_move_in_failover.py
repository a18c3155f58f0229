#!/usr/bin/env python3
"""A client's watch never reports a move made while it was changing servers, if `fields` has the distance but no place.

Promise: P100, P101 and P103 (docs/apps/watches.md): a move is sent, and after a failure the clients report how the new
snapshot differs. P99 (docs/reference/guarantees.md): once a status says `complete: true`, the events before it add up
to a whole answer, with all that was saved 2 s before. P24: a row has its own sensor's `distance_m`.

Steps: one server, and a dock with no reading yet, 111 m away. Both clients watch with `fields=distance_m`. Their
connections break for a few seconds, in which the dock is moved to 1,667 m away.

Expected: a change with the new distance.
Got: none. Both say `complete: true` again, and the app shows 111 m until the dock's label or reading changes.

Cause: the clients add `label`, `reason` and `reading` to `fields` so as to compare snapshots, but not `lat` and `lon`
(Watch's constructor; HarbingerClient.watch in index.js), and KnownRows does not compare `distance_m` or `along_m`.

It showed in every run. --control also asks for `lat` and `lon`.
"""

import time

from common import CONTROL, Lone, Relay, insist, java_app, js_app
from rig import BASE, PROXY_PORT, until

JS = """
const query = { kind: "bike-dock", lat: 51.5, lon: 0, radius: "2km", gte: 5, fields: args[1].split(",") };
for await (const event of new HarbingerClient([args[0]]).watch(query)) say(event);
"""
JAVA = """
Field[] fields = Arrays.stream(args[1].toUpperCase().split(",")).map(Field::valueOf).toArray(Field[]::new);
Query query = Query.of("bike-dock", new Area.Circle(51.5, 0, 2000), Range.atLeast(5), Mode.RELIABLE)
        .withProjection(Projection.USUAL.only(fields));
HarbingerClient.to(args[0]).build().watch(query, event -> System.out.println(WatchEncoder.jsonLine(query, event)));
go();
"""
passing = True

with Lone() as rig:
    dock = {"kind": "bike-dock", "lat": 51.501, "lon": 0, "reads_per_hour": 0}
    insist(rig, "PUT", "/v1/sensors/d1", dock)
    Relay(PROXY_PORT, BASE + 1, lambda request, data: passing)
    words = f"http://127.0.0.1:{PROXY_PORT}", "distance_m,lat,lon" if CONTROL else "distance_m"
    with js_app(rig.folder, JS, *words) as js, java_app(rig.folder, JAVA, *words) as java:

        def await_status(complete, since):
            until(
                lambda: all(
                    any(e["complete"] == complete and e["at"] > since for e in app.having("complete"))
                    for app in (js, java)
                ),
                f"statuses with complete: {complete}",
            )

        await_status(True, 0)
        passing = False
        await_status(False, time.time())
        insist(rig, "PUT", "/v1/sensors/d1", {**dock, "lat": 51.515})
        passing = True
        await_status(True, time.time())
        await_status(True, time.time() + 11)
    broken = False
    for name, app in (("JavaScript", js), ("Java", java)):
        distances = [row["distance_m"] for event in app.lines for row in event.get("candidates", [])]
        print(name, "was told the distances", distances)
        broken |= distances[-1] < 1000
    print("BROKEN" if broken else "Held")
    raise SystemExit(int(broken))
