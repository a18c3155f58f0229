"""Apps that search in every way."""

import random
from datetime import UTC, datetime, timedelta

import city
import shapes
from city import Place
from driver.api import Api
from driver.jobs import Job, together
from events import Query

NAMED = "id,label,reason,probability,age_s,lat,lon,distance_m,reading,name,attributes"


def _box(middle: Place, radius_m: float) -> str:
    (lat, lon), reach = middle, radius_m / 100_000
    return ",".join(f"{x:.7f}" for x in (lon - reach, lat - reach, lon + reach, lat + reach))


def verify_all(api: Api, query: Query) -> list[tuple[str, int, float]]:
    """The id and `seq` of each verified match, and when that runs out."""
    page = api.search({**query, "confidence": 1, "wait_ms": 300})
    return [
        (row["id"], row["reading"]["seq"], page["t0"] + row["verified_for_ms"])
        for row in (page["answer"]["candidates"] if page["answer"] else [])
        if row["label"] == "verified-match"
    ]


class Apps:
    def __init__(self, api: Api, *_: object) -> None:
        self.api = api

    def rates(self) -> dict[Job, float]:
        return {
            self.verify: 8,
            self.browse: 22,
            self.search_shape: 4,
            self.search_one_shape_at_once: 0.3,
            self.look_ahead: 2,
            self.page: 1.2,
            self.page_slowly: 0.03,
            self.whole_kind: 0.5,
            self.list_layer: 0.5,
            self.watch: 0.15,
            self.rank_after_verifying: 0.5,
        }

    def verify(self) -> None:
        extras: list[Query] = [{}, {"limit": 8}, {"mode": "top", "limit": 5}, {"reject_below": 0}]
        more = random.choices(extras, (7, 1, 1, 1))[0]
        place, radius_m = (city.busy_spot(), 80) if random.random() < 0.9 else (city.anywhere(), 150)
        self.api.search(
            city.new_query(place, radius_m, confidence=1, wait_ms=random.choice([0, 50, 300, 1000, 4000]), **more)
        )

    def browse(self) -> None:
        query = city.new_query(
            city.busy_spot() if random.random() < 0.5 else city.anywhere(),
            random.choice([60, 300, 600]),
            wait_ms=random.choice([0, 0, 1000]),
        )
        if random.random() < 0.2:
            query["bbox"] = _box((query.pop("lat"), query.pop("lon")), query.pop("radius"))
        extras: list[tuple[float, Query]] = [
            (0.15, {"max_age_s": random.choice([3, 20, 60, 200])}),
            (0.15, {"where.zone": "a"}),
            (0.2, {"fields": NAMED}),
            (0.1, {"format": "geojson"}),
            (0.1, {"reject_below": 0}),
            (0.1, {"confidence": 0.7}),
            (0.05, {"rejected": "count"}),
            (0.03, {"fields": "id,label"}),
            (0.1, {"mode": "count"}),
            (0.15, {"mode": "top", "limit": 6}),
        ]
        for chance, more in extras:
            if random.random() < chance:
                query.update(more)
        self.api.search(query)

    def search_shape(self) -> None:
        extras: list[tuple[float, Query]] = [
            (100, {"confidence": 1}),
            (300, {}),
            (300, {"format": "geojson", "where.zone": "a"}),
            (600, {"mode": "top", "limit": 6}),
            (1400, {"mode": "count"}),
            (1400, {"wait_ms": 0, "limit": 60}),
        ]
        radius_m, more = random.choice(extras)
        query = city.new_query(random.choice([city.busy_spot(), city.anywhere()]), radius_m, **more)
        self.api.search(shapes.draw(query), rest_s=random.choice([0, 0.3]))

    def search_one_shape_at_once(self) -> None:
        """A server's threads share what they work out for a new shape."""
        query = shapes.draw(city.new_query(city.anywhere(), 600, wait_ms=0))
        server = self.api.http.any_server()
        together(*[lambda: self.api.search(query, server)] * 4)

    def look_ahead(self) -> None:
        lead_s = random.choice([0, 20, 720, 3590])
        at = datetime.now(UTC) + timedelta(seconds=max(lead_s, 300))
        when: Query = random.choice([{"in_s": lead_s}, {"at": at.isoformat(timespec="milliseconds")}])
        values = {"fields": NAMED + ",expected,low,high"}
        more: Query = random.choice([{}, {"limit": 20}, {"mode": "top", "limit": 5}, {"mode": "count"}, values])
        query = city.new_query(city.busy_spot(), 300, wait_ms=random.choice([0, 1000]), **when, **more)
        self.api.search(query, rest_s=random.choice([0, 0.3]))

    def page(self, rest_s: float | None = None) -> None:
        more: Query = random.choice([{}, {"where.zone": "b"}, {"where.zone": "b", "fields": NAMED}, {"max_age_s": 60}])
        query = city.new_query(
            random.choice([city.busy_spot(), city.anywhere()]),
            random.choice([700, 1400]),
            wait_ms=0,
            limit=60 if rest_s else random.choice([20, 60]),
            **more,
        )
        self.api.search(query, rest_s=rest_s or random.choice([0, 0.3, 2]))

    def page_slowly(self) -> None:
        self.page(rest_s=random.choice([20, 70]))

    def whole_kind(self) -> None:
        query = {"kind": random.choice(city.KINDS), "gte": 5, "wait_ms": 0, **random.choice([{}, {"where.zone": "c"}])}
        if random.random() < 0.85:
            self.api.search({**query, "mode": "count"})
        else:
            self.api.search({**query, "limit": 600, "fields": "id,label"}, rest_s=random.choice([0, 2]))

    def list_layer(self) -> None:
        box = _box(random.choice([city.busy_spot(), city.anywhere()]), random.choice([300, 1400]))
        query = {"kind": random.choices(city.KINDS, (6, 1, 1))[0], "bbox": box, "limit": random.choice([40, 1000])}
        self.api.list_layer(query, rest_s=random.choice([0, 0.3, 2]))

    def watch(self) -> None:
        place, radius_m = random.choice([(city.busy_spot(), 80), (city.busy_spot(), 600), (city.anywhere(), 1400)])
        more: Query = random.choice([{}, {}, {"reject_below": 0}, {"where.zone": "a"}])
        self.api.watch(city.new_query(place, radius_m, **more), random.choice([10, 30, 60]))

    def rank_after_verifying(self) -> None:
        query = city.new_query(city.near(city.busy_spot()), 80)
        verified = verify_all(self.api, query)
        self.api.search({**query, "mode": "top", "limit": 6, "wait_ms": 0}, known_verified=verified)
