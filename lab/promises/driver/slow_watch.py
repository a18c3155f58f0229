"""A watch whose reader stops reading while its sensors keep changing."""

import contextlib
import http.client
import json
import socket
from time import sleep

import fleet
from driver.api import Api
from driver.jobs import insist
from driver.network import HTTP_PORT, address
from driver.recorder import now, rfc_3339
from events import Json

KIND = "ticker"
# One cohort changes in each step, so each sensor rests for far longer than a watch may take to send a change.
COHORTS = [[f"ticker-{cohort}-{n}" for n in range(500)] for cohort in range(8)]
STEP_S = 0.35
# The values that are pushed in each stall. The first makes under 32 events, so the reader must get them all.
# The second must fill the sockets' buffers of some megabytes before its events pile up.
SHORT_STALL, LONG_STALL = range(1, 3), range(3, 19)

Values = dict[str, list[float]]  # Those that the stream has given the first sensor of each cohort.


def stall_a_reader(api: Api) -> None:
    insist(lambda: api.operate("PUT", "/v1/kinds/" + KIND, fleet.KIND)[1], "adding a kind")
    rows = [{"id": id, "kind": KIND, "lat": 51.5, "lon": -0.12, "reads_per_hour": 0} for ids in COHORTS for id in ids]
    insist(lambda: api.operate("POST", "/v1/sensors", rows, timeout_s=60)[1], "registering")
    t0, server = now(), api.http.any_server()
    with contextlib.closing(http.client.HTTPConnection(address(server), HTTP_PORT, timeout=15)) as connection:
        connection.connect()
        # Left to itself, a kernel may grow this buffer until it holds every event, and the reader is then never behind.
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 200_000)
        connection.request("GET", f"/v1/watch?kind={KIND}&gte=1&reject_below=0", headers={"X-Api-Key": api.keys[0]})
        stream = connection.getresponse()
        values: Values = {ids[0]: [] for ids in COHORTS}
        _push(api, SHORT_STALL)
        _catch_up(stream, values)
        _push(api, LONG_STALL)
        end = _catch_up(stream, values)
        api.save("slow watch", server=server, values=values, least=len(SHORT_STALL), end=end, t0=t0, t1=now())


def _push(api: Api, rounds: range) -> None:
    for value in rounds:
        for ids in COHORTS:
            lines = [{"id": id, "value": value, "taken_at": rfc_3339(now())} for id in ids]
            insist(lambda: api.operate("POST", "/v1/readings", lines)[1], "a push")
            sleep(STEP_S)


def _catch_up(stream: http.client.HTTPResponse, values: Values) -> Json | None:
    """Reads for a while, and adds to `values`. Returns the stream's `end`, if that came."""
    until = now() + 5000
    with contextlib.suppress(OSError, http.client.HTTPException):
        while now() < until and (line := stream.readline()).endswith(b"\n"):
            event = json.loads(line.removeprefix(b"data: ")) if line.startswith(b"data: ") else {}
            if "status" in event:
                return event
            for row in event.get("candidates", ()):
                if row["id"] in values and "reading" in row:
                    values[row["id"]].append(row["reading"]["value"])
    return None
