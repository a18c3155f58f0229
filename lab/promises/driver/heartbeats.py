"""A program that pushes for the fleet's sensors with a heartbeat, and states its coverage, but not always."""

import random

import fleet
from driver.api import Api, sensor_path
from driver.recorder import now, rfc_3339
from driver.sources import Sources

SOURCE = {"Harbinger-Source": "outside"}
COVER_EVERY_MS = 4000
MUTE_MS = 45_000


class BeatingSource:
    def __init__(self, api: Api, sources: Sources) -> None:
        self._api, self._sources = api, sources
        self._since = self._covers_at = now()
        self._breaks_at = now() + 70_000
        self._due = dict.fromkeys(fleet.BEATING, now())

    def step(self) -> None:
        for id in [id for id, due in self._due.items() if due <= now()]:
            self._push(id)
        if now() >= self._breaks_at:
            # It has lost its connection, or says nothing of its coverage for a while.
            if random.random() < 0.5:
                self._since = now()
            else:
                self._covers_at = now() + MUTE_MS
            self._breaks_at = now() + random.uniform(100_000, 160_000)
        if now() >= self._covers_at:
            self._cover()

    def estimate(self) -> None:
        id = random.choice(fleet.BEATING)
        exchange, reply = self._api.operate("GET", sensor_path(id) + "/estimate", timeout_s=3)
        if reply:
            self._api.save("silence", id=id, silence=reply["silence"], **exchange)

    def _push(self, id: str) -> None:
        taken, named = int(now()), not id.startswith("unnamed")
        line = {"id": id, "value": 9, "taken_at": rfc_3339(taken)}
        headers = {"X-Api-Key": self._sources.keys["http"], **(SOURCE if named else {})}
        exchange, reply = self._api.http.call("POST", "/v1/readings", [line], headers, timeout_s=1)
        saved = bool(reply) and not reply["refused"]
        self._api.save("heartbeat", id=id, taken=taken, named=named, saved=saved, **exchange)
        self._due[id] = taken + (70_000 if id.startswith("tardy") else random.uniform(12_000, 25_000))
        if not saved:  # It drops the message.
            self._since = now()

    def _cover(self) -> None:
        since, through = self._since, now()
        body = {"since": rfc_3339(since), "through": rfc_3339(through)}
        headers = {"X-Api-Key": self._sources.keys["http"], **SOURCE}
        exchange, _ = self._api.http.call("POST", "/v1/readings/coverage", body, headers, timeout_s=1)
        self._api.save("coverage", since=since, through=through, **exchange)
        self._covers_at = now() + COVER_EVERY_MS
