#!/usr/bin/env python3
"""A standard EventSource never comes back after a restart of the servers behind either proxy recipe.

Promise: docs/apps/watches.md: "A browser's own `EventSource` also works ... It reconnects by itself, and then gets a
whole new snapshot." P154 (docs/operating/proxies.md): watches work behind the recipes.

Steps: one server behind deploy/nginx.conf and deploy/haproxy.cfg. Open an EventSource (that of Node.js 20.18 or later,
which follows the WHATWG standard) through each. Stop the server with SIGTERM, start it again, and wait until searches
pass through both proxies, and 15 s more.

Expected: each gets a second snapshot. Or the page no longer says that it reconnects by itself, without telling the app
to open a new one once `readyState` is CLOSED.
Got: each retried once, got the proxy's 502 or 503, and is CLOSED for good. A page built on it misses every later alert.

Cause: by the standard, any status but 200 ends an EventSource. WatchRoute.open also gives a 503 or a 429 as the status
of the reply, as when a server is starting or warming up. The page says nothing of this.

It showed in every run. --control connects without a proxy, and breaks only the connection.
"""

import time

from common import CONTROL, Lone, Proxy, Relay, js_app
from rig import BASE, PROXY_PORT, ROOT, until

JS = """
const sources = args.map((url) => new EventSource(`${url}/v1/watch?kind=river-gauge&gte=1.5`));
sources.forEach((source, n) => source.addEventListener("snapshot", () => say({ snapshot: n })));
await go();
say({ states: sources.map(({ readyState }) => ["CONNECTING", "OPEN", "CLOSED"][readyState]) });
"""
breaks = []

with (
    Lone() as rig,
    Proxy("nginx", rig.folder, [BASE + 1]) as nginx,
    Proxy("haproxy", rig.folder, [BASE + 1], PROXY_PORT + 1) as haproxy,
):

    def await_proxies():
        until(
            lambda: all(p.call(rig, "GET", "/v1/search?kind=river-gauge&gte=1")[0] == 200 for p in (nginx, haproxy)),
            "the proxies",
        )

    await_proxies()
    Relay(PROXY_PORT + 2, BASE + 1, lambda request, data: not (breaks and breaks.pop()))
    urls = [f"http://127.0.0.1:{PROXY_PORT + 2}"] if CONTROL else [nginx.url, haproxy.url]
    with js_app(rig.folder, JS, *urls, flags=["--experimental-eventsource", "--no-warnings"]) as app:
        until(lambda: len(app.having("snapshot")) == len(urls), "the snapshots", 60)
        if CONTROL:
            breaks.append(True)
        else:
            rig.signal(1, "TERM")
            rig.processes[1].wait()
            time.sleep(3)
            rig.start(1)
        await_proxies()
        time.sleep(15)
        app.say()
        states = app.wait_for("states")["states"]
    snapshots = [sum(line["snapshot"] == n for line in app.having("snapshot")) for n in range(len(urls))]
    for url, state, count in zip(urls, states, snapshots):
        print(f"{url}: {state}, after {count} snapshots")
    page = open(ROOT + "/docs/apps/watches.md").read()
    broken = min(snapshots) < 2 and "reconnects by itself" in page and "CLOSED" not in page
    print("BROKEN" if broken else "Held")
    raise SystemExit(int(broken))
