#!/usr/bin/env python3
"""A revoked key still has a sensor read and gets the answer, if its GET ends late.

Promise: P69 (a revoked key or a replaced token is refused).

Steps: send the heads of three GETs with `Transfer-Encoding: chunked`: a key's strict search and look-up, and the
token's list of sensors. Revoke the key, replace the token, and register a dock. Ten seconds later, send the empty last
chunk of each. With --control each request is sent whole at that time.

Expected: 401 three times, and no contact. Got: the key has two 200s that show the new dock, which is read for it.

Cause: Exchange judges a request again at its end only if `route.takesBody()`. A route that takes none still waits for
the end of an empty body.
"""

import http.client
import time

from common import CONTROL, Lone, require, run, send


def check():
    with Lone() as rig:
        rig.start_gateway({"dock": 15})
        key, token = rig.key("leaked", queries_per_s=10), {"Authorization": "Bearer " + rig.token}
        requests = {
            "/v1/search?kind=bike-dock&lat=51.5&lon=0&radius=1km&gte=5&confidence=1&wait_ms=3000": key,
            "/v1/sensors/dock": key,
            "/v1/sensors": token,
        }

        def heads():
            return {path: send("GET", path, {**who, "Transfer-Encoding": "chunked"}) for path, who in requests.items()}

        held = None if CONTROL else heads()
        time.sleep(1)
        rig.must("DELETE", "/v1/keys/leaked")
        code, words = rig.command("replace-token", "--out", "new.token")
        require(code == 0, words)
        rig.token = open(rig.folder + "/new.token").read().strip()
        rig.register([{"id": "dock", "kind": "bike-dock", "lat": 51.5, "lon": 0, "gateway": "g"}])
        time.sleep(10)
        require(all(rig.call("GET", path, headers=who)[0] == 401 for path, who in requests.items()), "still let in")
        before, statuses = len(rig.contacts["dock"]), []
        for path, connection in (held or heads()).items():
            reply = http.client.HTTPResponse(connection)
            connection.sendall(b"0\r\n\r\n")
            reply.begin()
            body = reply.read()
            print(path[:20], reply.status, "shows the dock:", b'"dock"' in body, "verified:", b"verified-match" in body)
            statuses.append(reply.status)
        print("Contacts caused:", len(rig.contacts["dock"]) - before)
        return 200 in statuses


run(check)
