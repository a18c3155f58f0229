#!/usr/bin/env python3
"""The JavaScript client shows a pushed reading as a verified match, if another search has overtaken the strict one.

Promise: P7 and P109 (a push never verifies, and a different value ends a verification).

Steps: A strict search verifies a dock at 7, and a relay holds its reply for a moment. The dock pushes 19, and a
second search of the same client shows that. The first reply then arrives. --control lets it arrive before the push.

Got: `verified-match`, with the pushed 19 as its reading.

Cause: #keepRising in web/src/main/client/delivery.js lets any later reading in the range keep the label. Java's
Delivery.keepRising reads the same (not run).
"""

from common import BASE, CONTROL, Lone, PROXY_PORT, Relay, fail, iso, js_app, threading, time, until

APP = """const client = new HarbingerClient([args[0]]);
const strict = client.search({ kind: "bike-dock", gte: 5, confidence: 1, wait_ms: 4000 }).then((answer) => say({ strict: answer.candidates }));
await go();
say({ quick: (await client.search({ kind: "bike-dock", gte: 0, wait_ms: 0 })).candidates });
await strict;"""
held, release = threading.Event(), threading.Event()


def hold(request, _):
    if b"confidence=1" in request:
        held.set()
        release.wait()


with Lone() as rig:
    rig.start_gateway({"fuller": 7, "emptied": 7, "warm": 7})
    rig.must(
        "POST",
        "/v1/sensors",
        [{"id": id, "kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": 0} for id in ("fuller", "emptied")],
    )
    rig.must("PUT", "/v1/sensors/warm", {"kind": "air-monitor", "gateway": "g", "lat": 51.5, "lon": 0})
    until(
        lambda: rig.call("GET", "/v1/search?kind=air-monitor&gte=5&confidence=1") and rig.contacts.get("warm"),
        "the gateway's first read",
    )
    time.sleep(3)
    Relay(PROXY_PORT, BASE + 1, hold)
    with js_app(rig.folder, APP, f"http://127.0.0.1:{PROXY_PORT}") as app:
        held.wait(30) or fail("the search got no reply")
        if CONTROL:
            release.set()
            app.wait_for("strict")
        rig.must(
            "POST",
            "/v1/readings",
            [{"id": "fuller", "value": 19, "taken_at": iso()}, {"id": "emptied", "value": 0, "taken_at": iso()}],
        )
        app.say()
        print("The quick search:", app.wait_for("quick")["quick"])
        release.set()
        rows = {row["id"]: row for row in app.wait_for("strict")["strict"]}
    all(row["probability"] is not None for row in rows.values()) or fail("the docks were not read")
    broken = (rows["fuller"]["label"], rows["fuller"].get("reading", {}).get("value")) == ("verified-match", 19) or (
        rows["emptied"]["label"] != "unchecked" and rows["emptied"].get("reading", {}).get("value") == 0
    )
    print("BROKEN:" if broken else "Held:", rows)
    raise SystemExit(1 if broken else 0)
