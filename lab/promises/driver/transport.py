"""Plain HTTP that never retries.

An exchange has `server`, `t0` (just before sending), `t1` (just after the reply) and `status`. Times are Unix
milliseconds. Status -1 means that no connection was made, and 0 that the client hung up or was hung up on.
"""

import collections
import contextlib
import gzip
import http.client
import json
import random
import select
import threading
import time
from typing import Any

from driver import mvt
from driver.network import HTTP_PORT, address
from driver.recorder import now
from driver.switches import Switches
from events import Exchange, Json

LONGEST_SILENCE_S = 15
MOST_UNDER_WAY = 25  # For each server, so that one which is paused does not soak up all the load.


class Http:
    """Any thread may use it."""

    def __init__(self, servers: list[int], switches: Switches) -> None:
        self.servers, self._shunned, self._lock = servers, switches.shunned, threading.Lock()
        self._idle: dict[int, list[tuple[http.client.HTTPConnection, float]]] = collections.defaultdict(list)
        self._under_way: collections.Counter[int] = collections.Counter()

    def any_server(self) -> int:
        wanted = [n for n in self.servers if not self._shunned[n]]
        return random.choice([n for n in wanted if self._under_way[n] < MOST_UNDER_WAY] or wanted)

    def call(
        self,
        method: str,
        path: str,
        body: Json | list[Json] | None = None,
        headers: dict[str, str] | None = None,
        server: int | None = None,
        timeout_s: float = 10,
    ) -> tuple[Exchange, Any]:
        """Returns the exchange, and the reply's body if the status was 200."""
        server, headers, text = server or self.any_server(), dict(headers or {}), None
        if isinstance(body, list):
            text, headers["Content-Type"] = "\n".join(map(json.dumps, body)), "application/jsonl"
        elif isinstance(body, dict):
            text, headers["Content-Type"] = json.dumps(body), "application/json"
        self._count(server, 1)
        try:
            return self._exchange(server, timeout_s, method, path, text, headers)
        finally:
            self._count(server, -1)

    def listen(self, path: str, headers: dict[str, str], length_s: float) -> tuple[Exchange, list[Json]]:
        """Reads server-sent events for this long. Each gets its name in `event`, and its time of arrival in `at`."""
        server, events, name = self.any_server(), [], ""
        exchange: Exchange = {"server": server, "t0": now(), "status": -1}
        connection = http.client.HTTPConnection(address(server), HTTP_PORT, timeout=LONGEST_SILENCE_S)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", path, headers=headers)
            exchange["status"] = 0
            reply = connection.getresponse()
            exchange["status"] = reply.status
            while now() < exchange["t0"] + length_s * 1000 and (line := reply.readline()).endswith(b"\n"):
                field, _, value = line.decode().strip().partition(": ")
                if field == "event":
                    name = value
                elif field == "data":
                    events.append({"event": name, "at": now(), **json.loads(value)})
        return {**exchange, "t1": now()}, events

    def _exchange(self, server: int, timeout_s: float, *request: Any) -> tuple[Exchange, Any]:
        exchange: Exchange = {"server": server, "t0": now(), "status": -1}
        connection = None
        try:
            connection = self._connect(server, timeout_s)
            exchange.update(t0=now(), status=0)
            connection.request(*request)
            reply = connection.getresponse()
            data = reply.read()
        except (OSError, http.client.HTTPException) as error:
            if connection:
                connection.close()
            return {**exchange, "t1": now(), "error": repr(error)}, None
        exchange.update(t1=now(), status=reply.status, generation=reply.getheader("Harbinger-Generation"))
        if not reply.will_close:
            with self._lock:
                self._idle[server].append((connection, time.time()))
        if reply.getheader("Content-Encoding") == "gzip":
            data = gzip.decompress(data)
        content_type = reply.getheader("Content-Type", "")
        body: Any = data.decode(errors="replace")
        if cursor := reply.getheader("Harbinger-Cursor"):
            exchange.update(cursor=cursor, more=reply.getheader("Harbinger-More") == "true")
            body = [json.loads(line) for line in data.splitlines()]
        elif "json" in content_type:
            body = json.loads(data)
        if content_type == mvt.MEDIA_TYPE:
            body = {layer: mvt.properties(data, layer) for layer in ("cells", "sensors")}
        if reply.getheader("Harbinger-Holders"):
            exchange["relayed"] = True
        if reply.status == 200:
            return exchange, body
        exchange.update(error=body, content_type=content_type, retry_after=reply.getheader("Retry-After"))
        return exchange, None

    def _connect(self, server: int, timeout_s: float) -> http.client.HTTPConnection:
        while True:
            with self._lock:
                connection, used = self._idle[server].pop() if self._idle[server] else (None, 0)
            if not connection:
                connection = http.client.HTTPConnection(address(server), HTTP_PORT, timeout=timeout_s)
                connection.connect()
                return connection
            poller = select.poll()
            poller.register(connection.sock, select.POLLIN)
            if time.time() - used < 20 and not poller.poll(0):  # Readable means that the server has hung up.
                connection.sock.settimeout(timeout_s)
                return connection
            connection.close()

    def _count(self, server: int, change: int) -> None:
        with self._lock:
            self._under_way[server] += change
