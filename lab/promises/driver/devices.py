"""The HTTP devices behind the reference gateway, and a bike-share feed. Every request to them is recorded."""

import collections
import http.server
import itertools
import json
import random
import threading
import time
from collections.abc import Iterator
from typing import Any

import fleet
from driver.network import HUB, address
from driver.recorder import Recorder, now
from events import Json

PORT = 20700
URL = f"http://{address(HUB)}:{PORT}/"
FEED_TTL_S = 10

Reply = tuple[int, dict[str, str], Any]  # A status, headers and a JSON body.


class Devices:
    def __init__(self, recorder: Recorder) -> None:
        self._save = recorder.save
        self._requests: dict[str, Iterator[int]] = collections.defaultdict(lambda: itertools.count(1))

    def serve(self) -> None:
        answer = self._answer

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                if reply := answer(self.path[1:]):
                    status, headers, body = reply
                    text = json.dumps(body).encode()
                    self.send_response_only(status)
                    for name, value in {**headers, "Content-Length": str(len(text))}.items():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(text)

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

        threading.Thread(target=Server((address(HUB), PORT), Handler).serve_forever, daemon=True).start()

    def _answer(self, name: str) -> Reply | None:
        return (200, {}, self._feed(name)) if name.endswith(".json") else self._device(name)

    def _device(self, name: str) -> Reply | None:
        """Most devices count their requests, so a value that is shown tells which request it came from."""
        habit, value, t0 = name.split("-")[0], next(self._requests[name]), now()
        if name in fleet.PLANNED:
            value = random.randint(39, 41) if habit == "steady" else random.randint(3, 6)
        self._save("device", device=name, value=value, t0=t0)
        if name in fleet.PAIRS:
            self._save("push", via="device", readings=[[fleet.PAIRS[name][1], value, t0]], status=200, t0=t0, t1=t0)
        if members := (fleet.SHARED | fleet.PAIRS).get(name):
            return 200, {}, dict.fromkeys(members, value)
        unusual: dict[str, Reply | None] = {
            "aged": (200, {}, {"value": value, "age": 0}),
            "timed": (200, {}, {"value": value, "time": round(t0)}),
            "cached": (200, {"Age": "1"}, value),
            "undeclared": (200, {}, {"value": value, "status": "defekt"}),
            "closed": (200, {}, {"value": value, "out_of_service": True}),
            "failing": (503, {"Retry-After": "1"}, value),
            "redirecting": (307, {"Location": URL + name}, value),
            "mute": None,
        }
        return unusual.get(habit, (200, {}, value))

    def _feed(self, file: str) -> Json:
        """Its counts are some seconds older than the file, and must be dated so."""
        now_s, count = int(time.time()), next(self._requests[file])
        reported_s = now_s - FEED_TTL_S // 2
        if file == "station_status.json":
            station: Json = {"num_bikes_available": count, "is_renting": True, "last_reported": reported_s}
            readings = [[id, count, reported_s * 1000] for id in fleet.STATIONS]
            self._save("push", via="gbfs", readings=readings, status=200, t0=now(), t1=now())
        else:
            station = {"name": "Quay", "lat": 51.5, "lon": -0.12}
        stations = [{"station_id": id, **station} for id in fleet.STATIONS]
        return {"last_updated": now_s, "ttl": FEED_TTL_S, "data": {"stations": stations}}
