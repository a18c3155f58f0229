"""What these scripts share: one server, gauges of which one is stuck, and a reader of tiles."""

import datetime
import gzip
import http.client
import math
import random
import struct
import sys
import time

from rig import BASE, Rig, until

CONTROL = "--control" in sys.argv


def require(holds, problem):
    if not holds:
        print("The set-up failed:", problem)
        raise SystemExit(2)


def run(check):
    try:
        broken = check()
    except Exception as failure:
        print("The set-up failed:", repr(failure))
        raise SystemExit(2)
    print("BROKEN" if broken else "Held")
    raise SystemExit(1 if broken else 0)


class OneServer(Rig):
    def __init__(self, heap="400m", threads=2):
        super().__init__(1, heap=heap)
        self.threads = threads

    def create(self):
        self.start(1, "--threads", str(self.threads), "--warm-up-s", "0")
        until(lambda: self.call("GET", "/healthz")[0], "the server")
        until(lambda: self.call("POST", "/v1/cluster")[0] in (200, 409), "the creation")
        self.heal()


def iso(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds")


def post_all(rig, path, rows, batch=5000):
    for first in range(0, len(rows), batch):
        part = rows[first : first + batch]
        reply = until(lambda: (r := rig.call("POST", path, part))[0] == 200 and r[1], path)
        require(not reply["refused"], reply["refused"][:1])


def add_gauges(rig, stuck=True):
    """Sixty sound gauges at about 1 m, and `jammed`. That has said exactly 1.05 m for three days, or has no history."""
    dice = random.Random(1)
    levels = {f"g{n}": 1 + 0.1 * dice.random() for n in range(60)}
    rig.must("PUT", "/v1/gateways/b", {})
    gauges = [
        {"id": id, "kind": "river-gauge", "gateway": "b", "reads_per_hour": 0, "attributes": {"reach": id[0]}}
        | {"lat": 51.5 + n // 8 / 200, "lon": n % 8 / 200}
        for n, id in enumerate([*levels, "jammed"])
    ]
    post_all(rig, "/v1/sensors", gauges)
    now = int(time.time())
    with open(rig.folder + "/history.csv", "w") as file:
        file.write("id,time,value\n")
        for at in range(now - 60 - 20 * 3600, now, 600):
            file.writelines(f"{id},{at},{level + dice.gauss(0, 0.01):.3f}\n" for id, level in levels.items())
        for at in range(now - 60 - 5 * 86400, now, 600) if stuck else []:
            file.write(f"jammed,{at},{1.05 + dice.gauss(0, 0.01) * (at < now - 3 * 86400):.3f}\n")
    code, said = rig.command("import", "history.csv", "--history")
    require(code == 0, said)
    doubt = rig.must("GET", "/v1/sensors/jammed/estimate")["doubt"]
    require(doubt == ("stuck" if stuck else "no-evidence"), doubt)
    return gauges[-1]


def _varint(data, at):
    number = shift = 0
    while True:
        number |= (data[at] & 127) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 128:
            return number, at


def _fields(data):
    at = 0
    while at < len(data):
        tag, at = _varint(data, at)
        if tag & 7 == 0:
            value, at = _varint(data, at)
        else:
            size, at = ({1: 8, 5: 4}[tag & 7], at) if tag & 7 != 2 else _varint(data, at)
            value, at = data[at : at + size], at + size
        yield tag >> 3, value


def _value(data):
    number, value = next(_fields(data))
    return value.decode() if number == 1 else struct.unpack("  fd"[number], value)[0] if number < 4 else value


def tile(rig, zoom, place, query, server=1):
    """The properties of each feature of the tile that holds a place, by layer."""
    x = int((place["lon"] + 180) / 360 * 2**zoom)
    y = int((1 - math.asinh(math.tan(math.radians(place["lat"]))) / math.pi) / 2 * 2**zoom)
    connection = http.client.HTTPConnection("127.0.0.1", BASE + server, timeout=60)
    connection.request("GET", f"/v1/tiles/{zoom}/{x}/{y}.mvt?{query}")
    reply = connection.getresponse()
    data, layers = reply.read(), {}
    require(reply.status == 200, data)
    for _, layer in _fields(gzip.decompress(data) if data[:2] == b"\x1f\x8b" else data):
        parts = list(_fields(layer))
        name, keys, values, features = ([value for number, value in parts if number == n] for n in (1, 3, 4, 2))
        for feature in features:
            tags, at, numbers = dict(_fields(feature))[2], 0, []
            while at < len(tags):
                number, at = _varint(tags, at)
                numbers.append(number)
            pairs = zip(numbers[::2], numbers[1::2])
            layers.setdefault(name[0].decode(), []).append({keys[k].decode(): _value(values[v]) for k, v in pairs})
    return layers
