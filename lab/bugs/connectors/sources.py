"""What the connectors follow: a real Mosquitto, a publisher, a TCP relay, a GBFS feed and an HTTP device. All are on
loopback."""

import datetime
import getpass
import http.server
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback

from rig import BASE, DEVICE_PORT, GATEWAY_PORT, HARBINGER, Rig, serve, until

BROKER_PORT, RELAY_PORT, FEED_PORT = BASE + 23, BASE + 22, BASE + 24
CONTROL = "--control" in sys.argv


def _failed(*error):
    traceback.print_exception(*error)
    print("The set-up failed", flush=True)
    os._exit(2)


sys.excepthook = _failed


class OneServer(Rig):
    """A cluster of one, made as in the tutorial."""

    def __init__(self):
        super().__init__(1)

    def create(self):
        self.start(1, "--threads", "2")
        self.command("create")
        self.heal()


def iso(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds")


def unix(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def within(seconds, test):
    """As rig.until, but gives None if it never holds."""
    end = time.time() + seconds
    while time.time() < end:
        if result := test():
            return result
        time.sleep(0.3)


def verdict(broken, text):
    print(("BROKEN: " if broken else "Held: ") + text)
    raise SystemExit(1 if broken else 0)


def log(rig, name):
    with open(f"{rig.folder}/{name}.log", errors="replace") as file:
        return file.read()


def spawn(rig, name, *words, key=None, ports=None):
    """Starts a command with a new log, and the heap that docs/sensors/gateway.md gives it. The rig ends it."""
    environment = {
        **os.environ,
        "JAVA_OPTS": "-Xmx400m",
        "HARBINGER_TOKEN": "" if key else rig.token,
        "HARBINGER_API_KEY": key or "",
        "HARBINGER_URL": ",".join(f"http://127.0.0.1:{port}" for port in ports or [BASE + n for n in rig.servers]),
    }
    with open(f"{rig.folder}/{name}.log", "w") as out:
        rig.processes[name] = subprocess.Popen(
            [HARBINGER, *words], cwd=rig.folder, stdout=out, stderr=out, env=environment
        )


def await_ready(rig, name):
    until(lambda: any(line.startswith("ready") for line in log(rig, name).splitlines()), name, 90)


def stop(rig, name):
    rig.processes[name].terminate()
    rig.processes[name].wait()


def back_up(rig, source):
    """Takes a backup, and then gives the cluster and a source a token that the backup lacks.

    A cluster that restores the backup may have that token too, so the source can keep running through the loss.
    """
    assert rig.command("backup", "backup.jsonl.gz")[0] == 0
    stop(rig, source)
    assert rig.command("replace-token", "--out", "later.token")[0] == 0
    with open(rig.folder + "/later.token") as file:
        rig.token = file.read().strip()
    spawn(rig, source, *rig.processes[source].args[1:])
    await_ready(rig, source)


def register(rig, ids, kind="bike-dock"):
    """Registers sensors that only push, for the gateway b."""
    rig.must("PUT", "/v1/gateways/b", {})
    reply = rig.must(
        "POST",
        "/v1/sensors",
        [
            {
                "id": id,
                "kind": kind,
                "gateway": "b",
                "reads_per_hour": 0,
                "lat": 51 + n // 300 / 1000,
                "lon": n % 300 / 1000,
            }
            for n, id in enumerate(ids)
        ],
        timeout=120,
    )
    assert not reply["refused"], reply["refused"][:3]


def search(rig, query="kind=bike-dock&gte=5", server=1):
    """The rows of a complete answer by id. A rejected one gets the label "rejected"."""

    def whole():
        rows, path = {}, "/v1/search?" + query
        while path:
            status, page = rig.call("GET", path, server=server)
            if status != 200 or not page["complete"]:
                return None
            rows.update({row["id"]: row for row in page["candidates"]})
            rows.update({row["id"]: {**row, "label": "rejected"} for row in page.get("rejected") or []})
            path = page["next"]
        return [rows]

    return until(whole, "a complete answer", 90)[0]


def values(rig, kind="bike-dock", server=1):
    """Each sensor's last value, or None."""
    rows = search(rig, f"kind={kind}&gte=5&reject_below=0&wait_ms=0", server)
    return {id: (row.get("reading") or {}).get("value") for id, row in rows.items()}


def start_broker(rig, *settings):
    """Mosquitto, set up as docs/sensors/mqtt.md asks under "Lose no messages in a restart"."""
    program = os.environ.get("MOSQUITTO") or shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin")
    with open(rig.folder + "/mosquitto.conf", "w") as file:
        file.write(
            "\n".join(
                [
                    f"user {getpass.getuser()}",
                    "persistence true",
                    f"persistence_location {rig.folder}/",
                    "max_queued_messages 1000000",
                    f"listener {BROKER_PORT} 127.0.0.1",
                    "allow_anonymous true",
                    *settings,
                    "",
                ]
            )
        )
    with open(rig.folder + "/broker.log", "a") as out:
        rig.processes["broker"] = subprocess.Popen(
            [program, "-c", "mosquitto.conf"], cwd=rig.folder, stdout=out, stderr=out
        )

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", BROKER_PORT)) == 0

    until(listens, "the broker", 30)


def start_bridge(rig, *options, port=BROKER_PORT, direct=True, **more):
    """With `direct`, a bridge for plain JSON takes messages with no time."""
    if direct and "json" in options and "--time-path" not in options:
        options = (*options, "--date-by-arrival")
    spawn(rig, "bridge", "gateway", "b", "--mqtt", f"mqtt://127.0.0.1:{port}", *options, **more)


def _packet(first, body):
    length, left = b"", len(body)
    while left > 127:
        length, left = length + bytes([left & 127 | 128]), left >> 7
    return bytes([first]) + length + bytes([left]) + body


def text(string):
    return struct.pack(">H", len(string.encode())) + string.encode()


class Publisher:
    """An MQTT 5 client. At QoS 1, `publish` returns once the broker has acknowledged every message."""

    def __init__(self):
        self.socket = socket.create_connection(("127.0.0.1", BROKER_PORT), timeout=60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.socket.sendall(_packet(0x10, text("MQTT") + b"\x05\x02\x00\x00\x00" + text("")))
        assert self._read()[1] == 0

    def _read(self):
        length, shift = 0, 0
        if not self.input.read(1):
            raise ConnectionError("the broker hung up")
        while True:
            byte = self.input.read(1)[0]
            length, shift = length | (byte & 127) << shift, shift + 7
            if byte < 128:
                return self.input.read(length)

    def publish(self, messages, qos=1, properties=b"", retain=False):
        """`messages` are pairs of a topic and a payload, which is bytes or is written as JSON."""
        step = 20 if qos else 1000
        for first in range(0, len(messages), step):
            some = messages[first : first + step]
            self.socket.sendall(
                b"".join(
                    _packet(
                        0x30 | qos << 1 | retain,
                        text(topic)
                        + (struct.pack(">H", n + 1) if qos else b"")
                        + bytes([len(properties)])
                        + properties
                        + (body if isinstance(body, bytes) else json.dumps(body).encode()),
                    )
                    for n, (topic, body) in enumerate(some)
                )
            )
            for _ in some if qos else []:
                self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
                reply = self._read()
                assert len(reply) == 2 or reply[2] < 128, reply


class Relay:
    """A TCP link, by default from RELAY_PORT to the broker. `up` and `down` are its bytes a second, which its connections share."""

    def __init__(self, ports=None, up=None, down=None):
        self.rates, self.open = {"up": up, "down": down}, []
        self.free = {"up": 0, "down": 0}
        self.lock, self.flowing = threading.Lock(), threading.Event()
        self.flowing.set()
        for near, far in (ports or {RELAY_PORT: BROKER_PORT}).items():
            threading.Thread(
                target=self._accept, args=(socket.create_server(("127.0.0.1", near)), far), daemon=True
            ).start()

    def cut(self):
        """Ends the connections that are open. New ones work."""
        ends, self.open = self.open, []
        for end in ends:
            self._end(end)

    def _end(self, end):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def _accept(self, listener, port):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            self.open += [near, far]
            threading.Thread(target=self._copy, args=(near, far, "up"), daemon=True).start()
            threading.Thread(target=self._copy, args=(far, near, "down"), daemon=True).start()

    def _copy(self, source, sink, way):
        try:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(max(1000, (self.rates[way] or 3_000_000) // 50)):
                self.flowing.wait()
                if rate := self.rates[way]:
                    with self.lock:
                        due = self.free[way] = max(self.free[way], time.monotonic() - 0.2) + len(data) / rate
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        except OSError:
            pass
        self._end(source)
        self._end(sink)


class Feed:
    """A GBFS feed. `status` and `information` are functions that give a file, or a status code and headers."""

    URL = f"http://127.0.0.1:{FEED_PORT}/gbfs.json"

    def __init__(self, information, status):
        self.information, self.status, self.fetches = information, status, []
        feed = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                name = self.path[1:].removesuffix(".json")
                feed.fetches.append((time.time(), name))
                file = {
                    "station_information": feed.information,
                    "station_status": feed.status,
                    "gbfs": lambda: {
                        "data": {
                            "feeds": [
                                {"name": n, "url": f"http://127.0.0.1:{FEED_PORT}/{n}.json"}
                                for n in ("station_information", "station_status")
                            ]
                        }
                    },
                }[name]()
                code, headers, body = (*file, b"") if isinstance(file, tuple) else (200, {}, json.dumps(file).encode())
                self.send_response(code)
                for header in {**headers, "Content-Length": len(body)}.items():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body)

        serve(FEED_PORT, Handler)

    def await_rounds(self, rounds):
        """Waits until station_status has been fetched that many more times, and once more, so that those are saved."""

        def count():
            return sum(name == "station_status" for _, name in self.fetches)

        goal = count() + rounds + 1
        until(lambda: count() >= goal, "fetches of the feed", 90)


def gbfs_file(ttl, stations):
    return {"last_updated": int(time.time()), "ttl": ttl, "version": "2.3", "data": {"stations": list(stations)}}


def place(id):
    return {"station_id": str(id), "name": f"Station {id}", "lat": 51.5 + int(id) / 1000, "lon": -0.12, "capacity": 20}


def count(id, bikes, reported, renting=True):
    return {
        "station_id": str(id),
        "num_bikes_available": bikes,
        "is_installed": True,
        "is_renting": renting,
        "last_reported": int(reported),
    }


def follow_feed(rig):
    spawn(rig, "follower", "gateway", "bikes", "--gbfs", Feed.URL)
    await_ready(rig, "follower")


DEVICE_URL = f"http://127.0.0.1:{DEVICE_PORT}/state"


def read_device(rig, reply, device_list, *options):
    """Serves `reply()` at DEVICE_URL, imports the list, and starts a gateway that can push too."""

    class Device(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps(reply()).encode()
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    serve(DEVICE_PORT, Device)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write(device_list)
    spawn(rig, "g", "gateway", "g", "--devices", "devices.csv", "--address", f"127.0.0.1:{GATEWAY_PORT}", *options)
    await_ready(rig, "g")
    rig.add_gateway()
    code, said = rig.command("import", "devices.csv", "--gateway", "g")
    assert code == 0, said
