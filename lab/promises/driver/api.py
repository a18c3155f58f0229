"""The requests that the check makes, each saved as one event."""

import hashlib
import os
import random
import time
from collections.abc import Iterable
from typing import Any
from urllib.parse import quote, urlencode, urlsplit

import city
import shapes
from driver.recorder import Recorder
from driver.transport import Http
from events import Exchange, Json, Page, Query, Row

LOOKED_UP = city.FIELDS + ("version", "reading", "model_version")


def trim(state: Row) -> Row:
    """A sensor's state, less what no check reads."""
    kept = {field: (city.UNSET | state)[field] for field in LOOKED_UP}
    return {**kept, "model": state.get("model")} if state["id"] in city.MODELS else kept


def sensor_path(id: str) -> str:
    return "/v1/sensors/" + quote(id, safe="")


def fingerprint(secret: str) -> str:
    """Tells one token from another in the record."""
    return hashlib.sha256(secret.encode()).hexdigest()[:8]


class Token:
    """The operator's token in force. It is kept in a file, so that every process learns of a new one."""

    def __init__(self, folder: str) -> None:
        self._file = folder + "/token-in-force"

    def get(self) -> str:
        with open(self._file) as file:
            return file.read()

    def set(self, secret: str) -> None:
        with open(self._file + ".new", "w") as file:
            file.write(secret)
        os.replace(self._file + ".new", self._file)


class Api:
    def __init__(self, recorder: Recorder, http: Http, token: Token, keys: Iterable[str] = ()) -> None:
        self.http, self.save, self.keys, self._token = http, recorder.save, list(keys), token

    def operate(
        self,
        method: str,
        path: str,
        body: Json | list[Json] | None = None,
        headers: dict[str, str] | None = None,
        **options: Any,
    ) -> tuple[Exchange, Any]:
        token = self._token.get()
        headers = {"Authorization": "Bearer " + token, **(headers or {})}
        exchange, reply = self.http.call(method, path, body, headers, **options)
        return {**exchange, "token": fingerprint(token)}, reply

    def search(
        self, query: Query, server: int | None = None, rest_s: float = 0, timeout_s: float = 40, **notes: Any
    ) -> Page:
        """Follows the pages, each on any server, and repeats one that fails, as an app would. Returns the first."""
        headers = {"X-Api-Key": random.choice(self.keys)}
        if random.random() < 0.3:
            headers["Accept-Encoding"] = "gzip"
        method, body = ("POST", shapes.body(query["shape"])) if "shape" in query else ("GET", None)
        parameters = {name: value for name, value in query.items() if name != "shape"}
        path, pages, failures = "/v1/search?" + urlencode(parameters), [], 0
        while path and failures < 40:
            page, answer = self.http.call(method, path, body, headers, server, timeout_s)
            pages.append({**page, "answer": answer})
            if answer:
                path = answer["next"]
                time.sleep(rest_s if path else 0)
            elif len(pages) == 1 or page["status"] in (400, 410):
                break
            else:
                failures += 1
                time.sleep(0.5)
        self.save("search", query=query, pages=pages, **notes)
        return pages[0]

    def watch(self, query: Query, length_s: float, key: str | None = None, **notes: Any) -> None:
        headers = {"X-Api-Key": key or random.choice(self.keys)}
        exchange, events = self.http.listen("/v1/watch?" + urlencode(query), headers, length_s)
        self.save("watch", query=query, events=events, **exchange, **notes)

    def list_layer(self, query: Query, rest_s: float) -> None:
        """Follows the pages of an OGC layer, each on any server, until the last or one that fails."""
        headers, pages = {"X-Api-Key": random.choice(self.keys)}, []
        filters = {name: value for name, value in query.items() if name != "kind"}
        link = f"/ogc/collections/{query['kind']}/items?{urlencode(filters)}"
        while link:
            url = urlsplit(link)
            page, answer = self.http.call("GET", f"{url.path}?{url.query}", None, headers, timeout_s=40)
            pages.append({**page, "answer": answer})
            link = next((to["href"] for to in (answer or {}).get("links", ()) if to["rel"] == "next"), "")
            time.sleep(rest_s if link else 0)
        self.save("layer", query=query, pages=pages)

    def look_up(self, ids: list[str], **options: Any) -> dict[str, Row] | None:
        """Returns the states by id, or None."""
        if len(ids) == 1:
            exchange, reply = self.operate("GET", sensor_path(ids[0]), **options)
            states = [reply] if reply else [] if exchange["status"] == 404 else None
        else:
            exchange, reply = self.operate("POST", "/v1/sensor-lookups?models=true", {"ids": ids}, **options)
            states = reply and reply["sensors"]
        found = None if states is None else {state["id"]: trim(state) for state in states}
        self.save("lookup", ids=ids, found=found, complete=(reply or {}).get("complete"), **exchange)
        return found

    def write(self, id: str, row: Row | None, partial: tuple[str, Json] | None = None, **options: Any) -> bool:
        """Makes `row` the sensor's state, or removes it if that is None. `partial` is a method and a smaller body."""
        method, body = partial or ("PUT" if row else "DELETE", row)
        exchange, reply = self.operate(method, sensor_path(id), body, **options)
        self.save("write", rows={id: row}, method=method, partial=bool(partial), reply=reply, **exchange)
        return exchange["status"] == 200

    def load(self, rows: dict[str, Row], **options: Any) -> bool:
        exchange, reply = self.operate(
            "POST", "/v1/sensors", [{"id": id, **row} for id, row in rows.items()], **options
        )
        refused = {line["id"]: line["detail"] for line in reply["refused"]} if reply else {}
        self.save("write", rows=rows, method="POST", partial=False, refused=refused, **exchange)
        return reply is not None and not refused

    def list_registry(self) -> list[list[str]] | None:
        """Returns every page's sensors as [id, name] pairs, or None."""
        first, listed, cursor = None, [], ""
        for _ in range(200):
            exchange, reply = self.operate("GET", "/v1/sensors?limit=700" + cursor)
            first = first or exchange
            if reply:
                listed += [[state["id"], state["name"]] for state in reply["sensors"]]
                if not reply["next_cursor"]:
                    self.save("registry", t0=first["t0"], t1=exchange["t1"], listed=listed)
                    return listed
                cursor = "&cursor=" + quote(reply["next_cursor"], safe="")
        return None

    def status(self, **options: Any) -> Json | None:
        exchange, reply = self.operate("GET", "/v1/status", **options)
        self.save("status", reply=reply, **exchange)
        return reply
