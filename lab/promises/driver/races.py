"""Operators who race one another, on things that no other traffic touches. Each round is saved as one event."""

import random
import time
from datetime import UTC, datetime, timedelta
from typing import Any

import city
from driver.api import sensor_path
from driver.jobs import Job, together
from driver.operators import Operators
from driver.recorder import now
from events import Json, Query, Row

KIND = "parking-bay"
SENSORS = [f"x{n}" for n in range(12)]
HELD = [sensor_path(f"held{n}") for n in range(8)] + [f"/v1/gateways/held{n}" for n in range(3)]
PASSING = "passing"  # The name of a kind, a gateway and a sensor that come and go.
OVERTAKEN = [f"overtaken{n}" for n in range(12)]
CONTESTED = [f"contested{n}" for n in range(6)]
AGING = "aging"  # The name of a kind, and of its one sensor.
AGING_ROW = {"kind": AGING, "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}
SPARE_GATEWAY = "spare"
NOWHERE = "10.213.0.100:20599"


def new_row(**more: Any) -> Row:
    lat, lon = city.anywhere()
    return {"kind": KIND, "gateway": "g0", "lat": round(lat, 6), "lon": round(lon, 6), "paused": True, **more}


class Racers(Operators):
    def rates(self) -> dict[Job, float]:
        return {
            self.change_at_once: 2,
            self.replace_one_version_at_once: 0.5,
            self.send_late: 1,
            self.overtake: 1,
            self.shorten_max_age: 0.1,
            self.abandon_in_metadata: 0.3,
            self.delete_while_used: 0.08,
            self.ask_far: 0.4,
        }

    def change_at_once(self) -> None:
        """Five servers at once each change another part of one sensor. Every acknowledged part must stay."""

        def race(id: str) -> None:
            t0, path, statuses = now(), sensor_path(id), {}
            base = new_row(name=city.new_name(), reads_per_hour=30, attributes={"round": city.new_name()})
            if self.api.operate("PUT", path, base)[0]["status"] != 200:
                return
            move = new_row()
            parts = {
                "lat": ("PUT", move, move["lat"]),
                "reads_per_hour": ("PATCH", {"reads_per_hour": 7}, 7),
                "name": ("PATCH", {"name": base["name"] + "+"}, base["name"] + "+"),
                **{key: ("PATCH", {"attributes": {key: base["name"]}}, base["name"]) for key in "ab"},
            }

            def send(part: str) -> None:
                time.sleep(random.choice([0, 0, 0.01, 0.06]))
                timeout_s = random.choice([0.005, 0.5, 10, 10, 10])
                statuses[part] = self.api.operate(parts[part][0], path, parts[part][1], timeout_s=timeout_s)[0][
                    "status"
                ]

            together(*[lambda part=part: send(part) for part in parts])
            exchange, found = self.api.operate("GET", path)
            if found or exchange["status"] == 404:
                self.api.save(
                    "race",
                    id=id,
                    base={**base, **base["attributes"]},
                    sent={part: [parts[part][2], statuses[part]] for part in parts},
                    found=found and {**found, **found["attributes"]},
                    t0=t0,
                    t1=now(),
                )

        self._alone(random.choice(SENSORS), race)

    def replace_one_version_at_once(self) -> None:
        """Three writers have read the same version of a sensor, or seen that it is absent, and each says so."""

        def race(id: str) -> None:
            t0, path, statuses = now(), sensor_path(id), {}
            if random.random() < 0.3 and not self.api.operate("DELETE", path)[1]:
                return
            _, before = self.api.operate("GET", path)
            condition = {"If-Match": f'"{before["version"]}"'} if before else {"If-None-Match": "*"}

            def send() -> None:
                row = new_row(name=city.new_name())
                statuses[row["name"]] = self.api.operate("PUT", path, row, headers=condition)[0]["status"]

            together(*[send] * 3)
            self.api.save("conditional", id=id, condition=condition, statuses=statuses, t0=t0, t1=now())

        self._alone(random.choice(CONTESTED), race)

    def send_late(self) -> None:
        """A write with a ticket is held, as by a proxy, and sent once a later one is acknowledged."""

        def race(path: str) -> None:
            t0, field = now(), "name" if "/sensors/" in path else "reads_per_s"
            values = [city.new_name() if field == "name" else rate for rate in random.sample(range(1, 9000), 2)]
            first, second = ({**(new_row() if field == "name" else {"address": NOWHERE}), field: v} for v in values)
            held, later = random.choice([(first, second), (None, second), (first, None)])

            def send(body: Json | list[Json] | None, ticket: str) -> int:
                return self.api.operate("PUT" if body else "DELETE", path, body, headers={"Harbinger-Ticket": ticket})[
                    0
                ]["status"]

            # Each ticket may come from another server.
            tickets = [self.api.operate("POST", "/v1/tickets")[1] for _ in range(2)]
            if not all(tickets) or send(later, tickets[1]["ticket"]) != 200:
                return
            time.sleep(random.choice([0, 0, 0.1, 3, 20]))
            status = send(held, tickets[0]["ticket"])
            exchange, reply = self.api.operate("GET", path)
            if reply or exchange["status"] == 404:
                kept, found = later and later[field], reply and reply[field]
                self.api.save("held", path=path, status=status, kept=kept, found=found, t0=t0, t1=now())

        self._alone(random.choice(HELD), race)

    def overtake(self) -> None:
        """A write is sent half a second after another, which a fault may still hold up. It may change nothing."""

        def race(id: str) -> None:
            path, sent = sensor_path(id), {}
            base, earlier, other = (new_row(name=city.new_name()) for _ in range(3))
            later = random.choice([base, other])

            def send(row: Row, after_s: float) -> None:
                time.sleep(after_s)
                sent[row["name"]] = self.api.operate("PUT", path, row, timeout_s=40)[0]

            if self.api.operate("PUT", path, base)[1]:
                time.sleep(random.uniform(0, 4))  # For a fault to begin.
                together(lambda: send(earlier, 0), lambda: send(later, 0.5))
                first, second = sent[earlier["name"]], sent[later["name"]]
                if second["status"] == 200 and (found := self.api.operate("GET", path)[1]):
                    names = {"kept": later["name"], "found": found["name"]}
                    self.api.save("overtaken", first=first, second=second, **names, t0=first["t0"], t1=now())

        self._alone(random.choice(OVERTAKEN), race)

    def shorten_max_age(self) -> None:
        """A kind's `max_age_s` falls below the age of a reading. As soon as that is acknowledged, apps search."""

        def labels() -> list[str]:
            path = f"/v1/search?kind={AGING}&gte=0&wait_ms=0"
            answer = self.api.http.call("GET", path, None, {"X-Api-Key": self.api.keys[0]})[1]
            return [row["label"] for row in answer["candidates"]] if answer and answer["complete"] else []

        def race(_: str) -> None:
            t0, kind, after = now(), "/v1/kinds/" + AGING, list[str]()
            taken_at = (datetime.now(UTC) - timedelta(seconds=1000)).isoformat(timespec="seconds")
            if (
                self.api.operate("PUT", kind, {**city.DOCK_B, "max_age_s": 5000})[1]
                and self.api.operate("PUT", sensor_path(AGING), AGING_ROW)[1]
                and self.api.operate("POST", "/v1/readings", [{"id": AGING, "value": 9, "taken_at": taken_at}])[1]
                and labels() == ["predicted-match"]
                and self.api.operate("PATCH", kind, {"max_age_s": 500})[1]
            ):
                together(*[lambda: after.extend(labels())] * 5)
                self.api.save("shortened", labels=after, t0=t0, t1=now())

        self._alone(AGING, race)

    def abandon_in_metadata(self) -> None:
        """Hangs up on a change to the metadata, and then asks again for the state before it."""
        changes: list[tuple[str, str, str, Json]] = [
            ("PUT", "/v1/gateways/" + SPARE_GATEWAY, "reads_per_s", {"address": NOWHERE}),
            ("PATCH", "/v1/kinds/" + KIND, "max_age_s", {}),
            ("PATCH", "/v1/settings", "shard_queries_per_s", {}),
        ]

        method, path, field, rest = random.choice(changes)

        def write_hang_up_and_write_back(_: str) -> None:
            t0, (kept, abandoned) = now(), random.sample(range(5000, 9000), 2)
            self.api.operate(method, path, {**rest, field: kept})
            self.api.operate(method, path, {**rest, field: abandoned}, timeout_s=random.uniform(0.001, 0.02))
            if self.api.operate(method, path, {**rest, field: kept})[1]:
                for rest_s in 0, 2:
                    time.sleep(rest_s)
                    exchange, reply = self.api.operate("GET", path)
                    if reply or exchange["status"] == 404:
                        found, server = reply and reply[field], exchange["server"]
                        self.api.save(
                            "map",
                            path=path,
                            kept=kept,
                            abandoned=abandoned,
                            found=found,
                            server=server,
                            t0=t0,
                            t1=now(),
                        )

        self._alone(path, write_hang_up_and_write_back)

    def delete_while_used(self) -> None:
        """A kind or a gateway is deleted just as a sensor is given to it. They may not both succeed."""

        def race(_: str) -> None:
            t0, statuses = now(), {}
            field, body = random.choice([("kind", city.DOCK_B), ("gateway", {"address": NOWHERE, "reads_per_s": 1})])
            path, sensor = f"/v1/{field}s/{PASSING}", sensor_path(PASSING)
            if not (self.api.operate("DELETE", sensor)[1] and self.api.operate("PUT", path, body)[1]):
                return

            def send(*request: Any) -> None:
                time.sleep(random.uniform(0, 0.06))
                statuses[request[0]] = self.api.operate(*request, timeout_s=30)[0]["status"]

            together(lambda: send("PUT", sensor, new_row(**{field: PASSING})), lambda: send("DELETE", path))
            found = [self.api.operate("GET", what)[0]["status"] for what in (sensor, path)]
            self.api.save("deletion", field=field, statuses=statuses, found=found, t0=t0, t1=now())
            self.api.operate("DELETE", sensor)
            self.api.operate("PUT", path, body)

        self._alone(PASSING, race)

    def ask_far(self) -> None:
        """Areas that take in the whole city, though they are huge or cross the antimeridian."""
        area: Query = random.choice(
            [
                {"lat": -51.5, "lon": 179.88, "radius": 20_100_000},
                {"lat": 90, "lon": 0, "radius": 5_000_000},
                {"lat": 0, "lon": 0, "radius": 9_000_000},
                {"bbox": "170,-80,10,80"},
                {"bbox": "-180,-90,180,90"},
            ]
        )
        more: Query = random.choice([{"mode": "count"}, {"limit": 300, "fields": "id,label"}])
        self.api.search({"kind": random.choice(city.KINDS[1:]), "gte": 5, "wait_ms": 0, **area, **more})
