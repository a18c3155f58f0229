"""Reads the whole registry at rest."""

import contextlib
from collections.abc import Iterator
from time import sleep

import city
from driver.api import sensor_path
from driver.health import Health
from driver.jobs import insist
from driver.recorder import now
from driver.switches import Switches


class Audits:
    def __init__(self, health: Health, switches: Switches) -> None:
        self.health, self.api, self.switches = health, health.api, switches

    @contextlib.contextmanager
    def writes_held(self) -> Iterator[None]:
        self.switches.hold_writes.set()
        sleep(1)
        insist(lambda: self.switches.writes_under_way.value == 0, "waiting for the last write", 200)
        try:
            yield
        finally:
            self.switches.hold_writes.clear()

    def list_looked_at_contacts(self) -> None:
        for id in city.LOOKED_AT:
            exchange, reply = self.api.operate("GET", sensor_path(id) + "/contacts")
            if reply:
                self.api.save("looked-at contacts", id=id, contacts=reply["contacts"], **exchange)

    def audit(self, when: str) -> None:
        """Reads the registry in all three ways while nobody writes."""
        t0, searched, complete = now(), [], []
        for kind in *city.KINDS, city.QUIET_KIND, city.LOOKED_KIND, city.IGNORED_KIND:
            query = {"kind": kind, "gte": 1, "wait_ms": 0, "reject_below": 0, "fields": "id,label,name"}
            query |= {"demand": "none"} if kind in (city.LOOKED_KIND, city.IGNORED_KIND) else {}
            answer = insist(lambda: self.api.search(query)["answer"], "a listing")
            searched += [[row["id"], row["name"]] for row in answer["candidates"]]
            complete.append(answer["complete"])
        found = self.health.read_back()
        self.api.save(
            "audit",
            when=when,
            searched=searched,
            complete=complete,
            listed=self.api.list_registry(),
            found={id: {field: state[field] for field in city.FIELDS} for id, state in found.items()},
            t0=t0,
            t1=now(),
        )
