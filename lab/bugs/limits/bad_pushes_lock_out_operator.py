#!/usr/bin/env python3
"""A few malformed pushes hang every route but searches and health checks, so the operator cannot even revoke their key.

Promise: P68 (docs/reference/limits.md: the operator has reserved room, and only apps over their share are affected),
and P69 (a revocation applies within a second).

Steps: one server of four cores and 1 GB. A push key sends 20 bodies of 1 MB, each with 500,000 lines that are not
JSON, and hangs up. That is within the limits of 64 MiB and 500,000 lines. Then others make one request each. With
--control each body is one bad line of the same size.

Expected: the operator is served, and so are other keys. Got: for 28 s to over 45 s, no reply to `status`, the key's
revocation, `/metrics`, another source's push or an app's GET of a sensor. `/readyz` passes and searches take 0.1 s,
so the machine has CPU to give, and a load balancer keeps sending here. Pushes have no quota, so this can be kept up
on every server.

Cause: Dispatcher.serveBlocking runs every caller's handlers on the JVM's virtual threads, which are not preempted.
It reserves slots for the operator, but no carrier threads. JsonLines.order and writeTo parse each bad line twice,
with an exception each time, and never park, since a batch with no good line makes no write. So they do not notice
either that the client has left.

How often: every run.
"""

import os
import threading
import time

from common import CONTROL, Lone, now, require, run, send

REQUESTS = int(os.environ.get("REQUESTS", 20))


def check():
    with Lone("--threads", "4", "--warm-up-s", "0", heap="1g -XX:ActiveProcessorCount=4") as rig:
        rig.add_gateway()
        rig.register(
            [{"id": "bay", "kind": "parking-bay", "lat": 51.5, "lon": -0.12, "gateway": "g", "reads_per_hour": 0}]
        )
        faulty, honest, app = (
            rig.key("faulty", push="g"),
            rig.key("honest", push="g"),
            rig.key("app", queries_per_s=100),
        )
        rig.key("spare", queries_per_s=1)
        calls = {
            "health check": lambda: rig.call("GET", "/readyz", headers={}, timeout=45),
            "search": lambda: rig.call("GET", "/v1/search?kind=parking-bay&gte=1", headers=app, timeout=45),
            "an app's GET of a sensor": lambda: rig.call("GET", "/v1/sensors/bay", headers=app, timeout=45),
            "another source's push": lambda: rig.call(
                "POST", "/v1/readings", [{"id": "bay", "value": 1, "taken_at": now()}], headers=honest, timeout=45
            ),
            "/metrics": lambda: rig.call("GET", "/metrics", headers={}, timeout=45),
            "the operator's status": lambda: rig.call("GET", "/v1/status", timeout=45),
        }
        for name, call in calls.items():
            require(call()[0] == 200, name + " failed beforehand")
        calls["the operator's revocation"] = lambda: rig.call("DELETE", "/v1/keys/faulty", timeout=45)
        body = b"x" * 999_999 + b"\n" if CONTROL else b"x\n" * 500_000
        for _ in range(REQUESTS):
            connection = send("POST", "/v1/readings", {**faulty, "Content-Length": len(body)}, body)
            threading.Timer(1, connection.close).start()
        time.sleep(1.5)
        print(f"{REQUESTS} pushes of {len(body)} bytes have been sent, and their connections closed.")
        results = {}

        def timed(name):
            start = time.time()
            results[name] = calls[name]()[0], time.time() - start

        threads = [threading.Thread(target=timed, args=[name]) for name in calls]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        for name in calls:
            print(f"  {name}: {results[name][0] or 'no reply'} after {results[name][1]:.2f} s")
        ticks = open(f"/proc/{rig.processes[1].pid}/stat").read().rsplit(")")[1].split()
        print("The server's CPU seconds:", (int(ticks[11]) + int(ticks[12])) / 100, rig.ended() or "")
        return any(status != 200 or took > 10 for name, (status, took) in results.items() if "operator" in name)


run(check)
