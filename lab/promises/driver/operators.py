"""Operators who change and read the registry, the models and the keys."""

import collections
import random
import threading
import time
from collections.abc import Callable

import city
from driver.api import Api, sensor_path
from driver.apps import NAMED
from driver.jobs import Job, together
from driver.switches import Switches
from events import Json, Row


class Operators:
    """An id is never written by two threads at once. A failed write is followed at once by another, on any server."""

    def __init__(self, api: Api, switches: Switches, rows: dict[str, Row]) -> None:
        self.api, self.switches, self.lock = api, switches, threading.Lock()
        self.rows: dict[str, Row | None] = dict(rows)
        self.busy: set[str] = set()
        self.in_doubt: set[str] = set()
        self.to_repeat: set[str] = set()
        self.newest_upload: dict[str, str] = {}
        self.keys: collections.deque[tuple[str, str]] = collections.deque(maxlen=6)

    def rates(self) -> dict[Job, float]:
        return {
            self.churn: 8,
            self.change_while_probed: 3,
            self.move_model: 0.3,
            self.upload: 1.5,
            self.load_many: 0.15,
            self.abandon: 1,
            self.look_up: 4,
            self.list_contacts: 2,
            self.api.list_registry: 0.03,
            self.change_key: 0.15,
            self.try_key: 8,
            self.revoke_while_watched: 0.1,
            self.estimate: 4,
            self.ask_usage: 1,
            self.ask_status: 1,
            self.ask_ready: 12,
        }

    def churn(self) -> None:
        self._alone(random.choice(city.CHURN), self._change)

    def change_while_probed(self) -> None:
        def probe_and_change(id: str) -> None:
            if before := self.rows[id]:
                query = city.query_at(before, confidence=1, wait_ms=2000)
                threading.Thread(target=self.api.search, args=(query,)).start()
                time.sleep(random.uniform(0, 0.2))
            self._change(id)
            if after := self.rows[id]:
                self.api.search(city.query_at(after, confidence=1, wait_ms=500, fields=NAMED), timeout_s=3)

        self._alone(random.choice(city.ROAMING[:40] if random.random() < 0.4 else city.ROAMING), probe_and_change)

    def abandon(self) -> None:
        """Hangs up on a write, and then asks again for the state before it."""

        def write_hang_up_and_write_back(id: str) -> None:
            kept, abandoned = random.sample([city.new_row(id), city.new_row(id), None], 2)
            if self.api.write(id, kept):
                self.api.write(id, abandoned, timeout_s=random.uniform(0.001, 0.01))
                self.api.write(id, kept)
                time.sleep(2)
                self.api.look_up([id])

        self._alone(random.choice(city.ABANDONED), write_hang_up_and_write_back)

    def move_model(self) -> None:
        self._alone(random.choice(city.MOVED_MODELS), lambda id: self._write(id, city.new_row(id)))

    def upload(self) -> None:
        """Borrows the model of a sensor that was just read. Its reading is the newer, so all its bytes must stay."""

        def borrow_and_upload(id: str) -> None:
            reply = self.api.operate("POST", "/v1/sensor-lookups?models=true", {"ids": random.sample(city.HOT, 30)})[1]
            donors = [
                (s["reading"]["taken_at"], s["model"])
                for s in (reply or {}).get("sensors", ())
                if s["reading"] and s["kind"] == city.KINDS[0]
            ]
            if donors and max(donors)[0][:19] > self.newest_upload.get(id, ""):
                taken_at, model = max(donors)
                self.newest_upload[id] = taken_at[:19]
                exchange, reply = self.api.operate(
                    "PUT", sensor_path(id) + "/model", {"model": model}, timeout_s=random.choice([1, 20])
                )
                self.api.save("model", rows={id: model}, reply=reply, **exchange)
                self.api.look_up([id, id], timeout_s=3)

        self._alone(random.choice(city.MODELS), borrow_and_upload)

    def load_many(self) -> None:
        self._alone(
            "bulk",
            lambda _: self.api.load(
                {id: city.new_row(id) for id in random.sample(city.BULK, 200)}, timeout_s=random.choice([2, 40])
            ),
        )

    def look_up(self) -> None:
        groups = city.HOT, city.ROAMING, city.CHURN, city.MODELS, city.BULK
        self.api.look_up([id for group in groups for id in random.sample(group, 4)], timeout_s=40)

    def list_contacts(self) -> None:
        id = random.choice(random.choice([city.HOT, city.ROAMING, city.ROAMING[:40]]))
        exchange, reply = self.api.operate("GET", sensor_path(id) + "/contacts", timeout_s=40)
        self.api.save("contacts", id=id, reply=reply, **exchange)

    def change_key(self) -> None:
        def make_then_revoke(_: str) -> None:
            name = "k" + city.new_name()
            exchange, reply = self.api.operate("PUT", "/v1/keys/" + name, {"queries_per_s": 100})
            self.api.save("key", rows={name: True}, **exchange)
            if reply:
                self.keys.append((name, reply["secret"]))
            if len(self.keys) > 2:
                name = self.keys[-3][0]
                self.api.save("key", rows={name: None}, **self.api.operate("DELETE", "/v1/keys/" + name)[0])

        self._alone("keys", make_then_revoke)

    def try_key(self) -> None:
        if self.keys:
            name, secret = random.choice(list(self.keys))
            self.api.save(
                "try-key", name=name, **self.api.http.call("GET", "/v1/kinds", None, {"X-Api-Key": secret})[0]
            )

    def revoke_while_watched(self) -> None:
        def revoke(name: str) -> None:
            time.sleep(1)
            self.api.save("key", rows={name: None}, **self.api.operate("DELETE", "/v1/keys/" + name)[0])

        name = "w" + city.new_name()
        if reply := self.api.operate("PUT", "/v1/keys/" + name, {"queries_per_s": 100})[1]:
            time.sleep(1)
            query = city.new_query(city.busy_spot(), 80)
            together(lambda: self.api.watch(query, 8, reply["secret"], key_name=name), lambda: revoke(name))

    def estimate(self) -> None:
        id = random.choice(random.choice([city.HOT, city.STILL]))
        exchange, reply = self.api.operate("GET", sensor_path(id) + "/estimate")
        self.api.save("estimate", id=id, reply=reply, **exchange)

    def ask_usage(self) -> None:
        exchange, reply = self.api.operate("GET", "/v1/usage")
        if reply:
            contacts = sum(row["contacts_last_hour"] for row in reply["gateways"] if row["id"] in city.GATEWAYS)
            self.api.save("usage", complete=reply["complete"], contacts=contacts, **exchange)

    def ask_status(self) -> None:
        self.api.status(timeout_s=40)

    def ask_ready(self) -> None:
        self.api.save("ready", **self.api.http.call("GET", "/readyz", timeout_s=2)[0])

    def _alone(self, id: str, job: Callable[[str], object]) -> None:
        with self.lock:
            if id in self.busy or self.switches.hold_writes.is_set():
                return
            self.busy.add(id)
            self.switches.count_writes(1)
        try:
            job(id)
        finally:
            with self.lock:
                self.busy.remove(id)
                self.switches.count_writes(-1)

    def _change(self, id: str) -> None:
        for _ in range(3):
            if self._change_once(id):
                self.api.look_up([id], timeout_s=3)
                return

    def _change_once(self, id: str) -> bool:
        old, new = self.rows[id], city.new_row(id)
        if id in self.to_repeat:
            return self._write(id, old)
        how = random.choice(
            ["remove", "register again", "replace", "move", "nudge", "kind", "gateway", "patch", "patch"]
        )
        if old is None or how == "replace":
            return self._write(id, new)
        if how == "remove":
            return self._write(id, None)
        if how == "register again":
            return self._write(id, None) and self._write(id, {**old, "name": new["name"]})
        if how == "patch":
            fields = "reads_per_hour", "paused", "out_of_service", "reports", "attributes", "attributes", *city.UNSET
            change = {field: new[field] for field in ("name", *random.sample(fields, 3))}
            return self._write(id, {**old, **change}, ("PATCH", change))
        change = {
            "move": {"lat": new["lat"], "lon": new["lon"]},
            "nudge": {"lat": round(old["lat"] + 0.00002, 6)},
            "kind": {"kind": random.choice(city.KINDS)},
            "gateway": {"gateway": new["gateway"]},
        }[how]
        row = {**old, **change, "name": new["name"]}
        return self._write(id, row, ("PUT", {field: row[field] for field in ("kind", "gateway", "lat", "lon", "name")}))

    def _write(self, id: str, row: Row | None, partial: tuple[str, Json] | None = None) -> bool:
        """A partial write rests on the state before it. So that must be known, and a failed one is repeated whole."""
        if id in self.in_doubt or self.switches.whole_writes_only.is_set():
            partial = None
        self.rows[id] = row
        saved = self.api.write(id, row, partial, timeout_s=random.choice([0.5, 3, 40]))
        if saved:
            self.in_doubt.discard(id)
            self.to_repeat.discard(id)
        else:
            self.in_doubt.add(id)
            if partial:
                self.to_repeat.add(id)
        return saved
