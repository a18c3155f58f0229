#!/usr/bin/env python3
"""After a few seconds of blindness, both clients and `harbinger watch` raise every standing alert again.

Promise: P103 (docs/apps/watches.md): our clients carry on through failures, "So you get only one snapshot, and no
alert twice."

Steps: three servers, and five gauges whose pushed readings are far over the threshold. The JavaScript client and
`harbinger watch` (the Java client) watch them through s3. Cut s3 off from the others for 6 s, and mend that. No
sensor is written to meanwhile.

Expected: blind, and then complete again, with no change.
Got: a change that lists all five gauges as predicted matches, with the label, place and `seq` that the app already has.
It also shows in clients that list every server, or use a proxy, whenever the server that they turn to is blind too.

Cause: a client leaves a blind server after a second, and its next snapshot is incomplete. It rightly keeps its own
rows. But the server compares with that snapshot (index.watch.Watch.sentApart), so on recovery it sends every sensor of
the missing area. Watch.Attempt.take in Java, and Watch.#translate in watch.js, pass a change on whole, without asking
their KnownRows which of its rows differ.

It showed in every run. --control breaks the clients' connections for 6 s, in place of the cut. It needs root,
unshare and nft.
"""

import os
import subprocess
import time

from common import CONTROL, PIPES, App, CuttableRig, Relay, enter_own_network, insist, iso, js_app
from rig import BASE, HARBINGER, PROXY_PORT, until

JS = """
const query = { kind: "river-gauge", lat: 51.5, lon: -0.12, radius: "1km", gte: 1.5 };
for await (const { type, ...event } of new HarbingerClient(args).watch(query)) say({ event: type, ...event });
"""
broken_until = 0

enter_own_network()
with CuttableRig(3) as rig:
    ids = [f"gauge-{n}" for n in range(5)]
    insist(
        rig,
        "POST",
        "/v1/sensors",
        [
            {"id": id, "kind": "river-gauge", "lat": 51.5 + n / 1000, "lon": -0.12, "reads_per_hour": 0}
            for n, id in enumerate(ids)
        ],
    )
    time.sleep(1)
    insist(rig, "POST", "/v1/readings", [{"id": id, "value": 9, "taken_at": iso()} for id in ids])
    Relay(PROXY_PORT, BASE + 3, lambda request, data: time.time() > broken_until)
    url = f"http://127.0.0.1:{PROXY_PORT if CONTROL else BASE + 3}"
    words = "watch --kind river-gauge --lat 51.5 --lon -0.12 --radius 1km --gte 1.5 --url".split()
    command = subprocess.Popen(
        [HARBINGER, *words, url], text=True, env={**os.environ, "JAVA_OPTS": "-Xmx300m"}, **PIPES
    )
    with App(command) as cli, js_app(rig.folder, JS, url) as js:

        def all_say(complete, since):
            return all(
                any(e["complete"] == complete and e["at"] > since for e in app.having("complete")) for app in (cli, js)
            )

        until(lambda: all_say(True, 0), "complete watches")
        began = time.time()
        if CONTROL:
            broken_until = began + 6
        else:
            rig.cut_off(3)
        until(lambda: all_say(False, began), "blind watches")
        time.sleep(5)
        CONTROL or rig.mend(3)
        mended = time.time()
        until(lambda: all_say(True, mended), "complete watches again")
        time.sleep(2)
    broken = False
    for name, app in (("harbinger watch", cli), ("JavaScript", js)):
        known, repeats = {}, []
        for event in app.lines:
            for row in event.get("candidates", []):
                essence = row["label"], row.get("reading", {}).get("seq")
                repeats += [row["id"]] * (known.get(row["id"]) == essence and event["at"] > began)
                known[row["id"]] = essence
        print(name + ":", [e["event"] + ("" if e.get("complete", True) else " (blind)") for e in app.lines])
        print("  alerts repeated:", repeats)
        broken |= bool(repeats)
    print("BROKEN" if broken else "Held")
    raise SystemExit(int(broken))
