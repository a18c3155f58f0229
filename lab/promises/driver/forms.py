"""Apps that ask for any matches, for groups, by id, with each sensor's own bound, and for tiles, and that only look."""

import math
import random
from typing import Any
from urllib.parse import urlencode

import city
import shapes
from driver.api import Api
from driver.apps import verify_all
from driver.jobs import Job
from events import Json, Query

ASKED_BY_ID = city.HOT + city.ROAMING + city.CHURN + city.STILL[:500] + city.BULK[:200] + ["never-registered"]


def _query(radius_m: float, **more: Any) -> Query:
    query = city.new_query(random.choice([city.busy_spot(), city.anywhere()]), radius_m, **more)
    extras: list[Query] = [{}, {"wait_ms": 0}, {"demand": "none", "wait_ms": 0}, {"where.zone.in": "a,c"}]
    return {**query, **random.choice(extras)}


def _edge(zoom: int, x: int, y: int) -> tuple[float, float]:
    """The longitude and latitude of a tile's north-west corner."""
    return 360 * x / 2**zoom - 180, math.degrees(math.atan(math.sinh(math.pi * (1 - 2 * y / 2**zoom))))


class Askers:
    def __init__(self, api: Api, *_: object) -> None:
        self.api = api

    def rates(self) -> dict[Job, float]:
        return {
            self.listing: 1,
            self.any: 2,
            self.groups: 2,
            self.by_id: 2,
            self.own_bound: 1.5,
            self.tile: 1.5,
            self.any_after_verifying: 0.5,
            self.only_look: 1.5,
        }

    def ask(self, form: str, query: Query, body: Json | None = None, **notes: Any) -> None:
        parameters = {name: value for name, value in query.items() if name != "shape"}
        body = shapes.body(query["shape"]) if "shape" in query else body
        page, answer = self.api.http.call(
            "POST" if body else "GET", "/v1/search?" + urlencode(parameters), body, self.headers(), timeout_s=40
        )
        sensors = (body or {}).get("sensors")
        self.api.save("form", form=form, query=query, sensors=sensors, pages=[{**page, "answer": answer}], **notes)

    def headers(self) -> dict[str, str]:
        return {"X-Api-Key": random.choice(self.api.keys), "Accept-Encoding": random.choice(["gzip", "identity"])}

    def listing(self) -> None:
        more: Query = random.choice([{}, {"limit": 60}, {"mode": "count", "at_least": 20}])
        self.api.search(_query(700, **more))

    def any(self) -> None:
        self.ask("any", _query(random.choice([100, 600]), mode="any", limit=random.choice([1, 6])))

    def any_after_verifying(self) -> None:
        query = city.new_query(*random.choice([(city.near(city.busy_spot()), 150), (city.anywhere(), 250)]))
        asked = {**query, "mode": "any", "limit": random.choice([1, 3]), "slack_m": 10, "wait_ms": 0}
        self.ask("any", asked, known_verified=verify_all(self.api, query))

    def only_look(self) -> None:
        query = city.new_query(city.anywhere(), 2500, city.LOOKED_KIND, demand="none")
        ids = [{"id": id, "gte": 5} for id in random.sample(city.LOOKED_AT, 20)]
        ways: dict[Job, float] = {
            lambda: self.api.search(
                {**query, **random.choice([{}, {"mode": "top", "limit": 5}, {"mode": "count"}])}
            ): 3,
            lambda: self.ask("any", {**query, "mode": "any", "limit": 5}): 1,
            lambda: self.ask("groups", {**query, "mode": "groups", "group_by": "zone", "at_least": 1}): 1,
            lambda: self.ask("by id", {"demand": "none"}, {"sensors": ids}): 1,
            lambda: self.tile(city.LOOKED_KIND): 2,
            lambda: self.api.list_layer({"kind": city.LOOKED_KIND, "bbox": "-0.2,51.4,0,51.6", "limit": 1000}, 0): 0.3,
            lambda: self.api.watch(query, 20): 0.2,
        }
        random.choices(list(ways), list(ways.values()))[0]()

    def groups(self) -> None:
        query = _query(random.choice([100, 400, 1400]), mode="groups", group_by="zone", at_least=random.choice([1, 4]))
        self.ask("groups", shapes.draw(query) if random.random() < 0.2 else query)

    def by_id(self) -> None:
        ids = random.sample(ASKED_BY_ID, random.choice([2, 20, 150]))
        more: Query = random.choice([{}, {"wait_ms": 0}, {"confidence": 1} if len(ids) < 100 else {}])
        self.ask("by id", more, {"sensors": [{"id": id, "gte": random.choice([1, 5, 12])} for id in ids]})

    def own_bound(self) -> None:
        query = _query(80, confidence=1) if random.random() < 0.3 else _query(400)
        ends = "gte", "gt", "lte", "lt"
        self.ask("own bound", {**{name: v for name, v in query.items() if name not in ends}, "gte": "@level"})

    def tile(self, kind: str | None = None) -> None:
        (lat, lon), zoom = city.anywhere(), random.choice([10, 11, 13, 15])
        x = int((lon + 180) / 360 * 2**zoom)
        y = int((1 - math.asinh(math.tan(math.radians(lat))) / math.pi) / 2 * 2**zoom)
        (west, north), (east, south) = _edge(zoom, x, y), _edge(zoom, x + 1, y + 1)
        query = {"kind": kind or random.choice(city.KINDS), "gte": 5}
        exchange, layers = self.api.http.call(
            "GET", f"/v1/tiles/{zoom}/{x}/{y}.mvt?{urlencode(query)}", None, self.headers(), timeout_s=40
        )
        box = f"{west},{south},{east},{north}"
        self.api.save("tile", query={**query, "bbox": box}, **(layers or {"cells": None}), **exchange)
