"""What the scripts in this folder share: pushes, one sensor's row, and devices on a slow link."""

import datetime
import http.server
import json
import sys
import threading
import time

from rig import DEVICE_PORT, GATEWAY_PORT, serve, until

CONTROL = "--control" in sys.argv


def iso(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds")


def need(holds, *what):
    if not holds:
        print("The set-up failed:", *what)
        raise SystemExit(2)


def push(rig, id, value, at=None, **more):
    """A value of None is "out of service"."""
    line = {
        "id": id,
        "taken_at": iso(at or time.time()),
        **({"out_of_service": True} if value is None else {"value": value}),
    }
    return rig.must("POST", "/v1/readings", [line], **more)


def register(rig, id, kind="bike-dock", lat=51.5, lon=-0.12, **more):
    return rig.must(
        "PUT", "/v1/sensors/" + id, {"kind": kind, "lat": lat, "lon": lon, "attributes": {"id": id}, **more}
    )


def row(rig, id, query="gte=5&wait_ms=0", kind="bike-dock", **more):
    """The sensor's row in a complete answer. A rejected one has the label "rejected"."""
    answer = rig.must("GET", f"/v1/search?kind={kind}&where.id={id}&{query}", **more)
    rows = answer["candidates"] + [{**one, "label": "rejected"} for one in answer["rejected"]]
    need(answer["complete"] and len(rows) == 1, answer)
    return rows[0]


def beside(task, *arguments):
    thread = threading.Thread(target=task, args=arguments, daemon=True)
    thread.start()
    return thread


def start_slow_gateway(rig, values, *options):
    """As Rig.start_gateway. A request takes rig.down[id] seconds to reach its device, and the reply rig.up[id] to return."""
    rig.values.update(values)
    rig.down, rig.up, rig.measured = {}, {}, {}

    class Device(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            id = self.path[1:]
            rig.contacts[id].append(time.time())
            time.sleep(rig.down.get(id, 0))
            body = json.dumps(rig.values[id]).encode()
            rig.measured[id] = time.time()
            time.sleep(rig.up.get(id, 0))
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    serve(DEVICE_PORT, Device)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write("id,url\n" + "".join(f"{id},http://127.0.0.1:{DEVICE_PORT}/{id}\n" for id in values))
    if not any(isinstance(value, dict) and "time" in value for value in values.values()):
        options += ("--measures-on-request",)
    rig._spawn("g", "gateway", "g", "--devices", "devices.csv", "--address", f"127.0.0.1:{GATEWAY_PORT}", *options)
    until(lambda: "ready" in open(rig.folder + "/g.log").read(), "the gateway")
    rig.add_gateway()


def cause_read(rig, id, kind="bike-dock"):
    """Returns as soon as the gateway has sent one more request to the device."""
    before = len(rig.contacts[id])
    for _ in range(30):
        beside(rig.call, "GET", f"/v1/search?kind={kind}&where.id={id}&gte=5&confidence=1&wait_ms=500")
        end = time.time() + 1
        while time.time() < end:
            if len(rig.contacts[id]) > before:
                return
            time.sleep(0.005)
    need(False, id, "was not read")
