#!/usr/bin/env python3
"""A revoked key starts a search, has a sensor read and gets the answer, up to a minute after its revocation.

Promise: P69 (docs/operating/security.md: a change to a key applies on every server within a second).

Steps: `anonymous_queries_per_s=0`. Send the head of a `POST /v1/search`. Revoke its key, and see a new request get a
401. Register a sensor 5 s later, and send the body after 10 s (45 s works too). With --control the head is sent with
the body.

Expected: a 401, or a closed connection, as pushes, watches and the operator's writes get. Got: a 200 with a
`verified-match` of the sensor that was registered after the revocation, and a contact at the device.

Cause: Exchange.open judges the key and the quota at the head. ShapeSearchRoute.handle does not judge them again, as
ReadingsRoute, WatchPermit and OperatorRequests do. So a key can also save up a minute's quota in heads, and start
those searches at once.

How often: every run.
"""

import http.client
import json
import time

from common import CONTROL, Lone, compact, require, run, send

BODY = compact(
    {"intersects": {"type": "Polygon", "coordinates": [[[-1, 51], [1, 51], [1, 52], [-1, 52], [-1, 51]]]}}
).encode()
TARGET = "/v1/search?kind=parking-bay&gte=1&confidence=1&wait_ms=4000"


def finish(connection):
    try:
        reply = http.client.HTTPResponse(connection)
        reply.begin()
        return reply.status, json.loads(reply.read())
    except (OSError, http.client.HTTPException):
        return 0, {}


def check():
    with Lone() as rig:
        rig.start_gateway({"later": 1})
        rig.must("PATCH", "/v1/settings", {"anonymous_queries_per_s": 0})
        key = rig.key("app", queries_per_s=100)
        rig.register([{"id": "first", "kind": "parking-bay", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}])
        require(rig.call("POST", TARGET, BODY, headers=key)[0] == 200, "the key does not work")

        def head(headers):
            return send("POST", TARGET, {**headers, "Content-Length": len(BODY)})

        held = None if CONTROL else head(key)
        time.sleep(1)
        rig.must("DELETE", "/v1/keys/app")
        revoked = time.time()
        require(rig.call("POST", TARGET, BODY, headers=key)[0] == 401, "a new request was not refused")
        time.sleep(5)
        rig.register([{"id": "later", "kind": "parking-bay", "lat": 51.6, "lon": -0.12, "gateway": "g"}])
        time.sleep(5)
        held = held or head(key)
        contacts = len(rig.contacts["later"])
        try:
            held.sendall(BODY)
        except OSError:
            pass
        status, reply = finish(held)
        rows = [(row["id"], row["label"]) for row in reply.get("candidates", [])]
        print(
            f"{time.time() - revoked:.0f} s after the revocation: {status} {rows}; reads caused: {len(rig.contacts['later']) - contacts}"
        )
        return status == 200


run(check)
