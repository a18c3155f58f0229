#!/usr/bin/env python3
"""The JavaScript client answers a search with the sensors of another place, if the app uses its query object again.

Promise: P2 and P10 (docs/reference/guarantees.md): a complete answer lists every sensor in the scope asked for, and
nothing else. docs/apps/javascript-client.md does not say that a query must be left alone after the call.

Steps: one server, one dock in each of three cities. The app keeps one query object, and for each city sets its `lat`
and `lon` and calls `client.search(query)`. Then it awaits the three promises.

Expected: each answer has its own city's dock, as `fetch` and the client's own `watch` take their arguments at the call.
Got: all three are complete, and have only the last city's dock.

Cause: HarbingerClient.search (index.js) makes its path lazily from the caller's object, and Servers.get first calls
that after `await this.#pacer.awaitTurn()`. Hedges, retries, later pages and Delivery read the object later still.

It showed in every run. --control gives each search a copy.
"""

from common import CONTROL, Lone, insist, js_app
from rig import BASE

JS = """
const client = new HarbingerClient([args[0]], { timeoutMs: 30000 });
const query = { kind: "bike-dock", radius: "2km", gte: 5, wait_ms: 0 }, asked = [];
for (const [lat, lon] of [[51.5, -0.12], [48.85, 2.35], [52.52, 13.4]]) {
  query.lat = lat;
  query.lon = lon;
  asked.push(client.search(args[1] === "copy" ? { ...query } : query));
}
say({ answers: (await Promise.all(asked)).map((answer) => [answer.complete, ...answer.candidates.map(({ id }) => id)]) });
"""
CITIES = {"london": (51.5, -0.12), "paris": (48.85, 2.35), "berlin": (52.52, 13.4)}

with Lone() as rig:
    insist(
        rig,
        "POST",
        "/v1/sensors",
        [
            {"id": id, "kind": "bike-dock", "lat": lat, "lon": lon, "reads_per_hour": 0}
            for id, (lat, lon) in CITIES.items()
        ],
    )
    with js_app(rig.folder, JS, f"http://127.0.0.1:{BASE + 1}", "copy" if CONTROL else "same") as app:
        answers = app.wait_for("answers")["answers"]
    broken = False
    for city, (complete, *ids) in zip(CITIES, answers):
        print(f"Searched around {city}: complete {complete}, lists {ids}")
        broken |= complete and ids != [city]
    print("BROKEN" if broken else "Held")
    raise SystemExit(int(broken))
