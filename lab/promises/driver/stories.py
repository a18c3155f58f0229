"""Short stories, each of which tries one rule on sensors of its own. checks/stories.py says how each must end.

Each step goes to any server. The stories are told once at the start, and then again and again amid the faults.
"""

import contextlib
import functools
import math
from collections.abc import Callable
from time import sleep
from typing import Any

import city
from driver.api import Api, sensor_path
from driver.jobs import Job, insist, together
from driver.recorder import now, rfc_3339
from driver.switches import Switches
from events import Json

ROW: Json = {"kind": city.STORY_KIND, "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}
SEARCH = f"/v1/search?kind={city.STORY_KIND}&gte=1&wait_ms=0"
WATCH = "/v1/watch?kind=bike-dock&gte=1&lat=51.5&lon=-0.12&radius=2000"
APART_S = 0.5  # Between two events whose order the servers must see.


class Unsettled(Exception):
    """A step got no verdict, so the story shows nothing."""


class Refused(Exception):
    """A step that should have succeeded got a 4xx, which is then how the story ends."""


class Story:
    def __init__(self, api: Api) -> None:
        self.api, self.id = api, "story-" + city.new_name()
        self.registered: set[str] = set()
        self.pushed_at = self.saved_at = 0.0  # Of the last push.

    def ask(self, method: str, path: str, body: Any = None, **headers: str) -> tuple[int, Any]:
        """Returns the status, and the reply or the problem."""
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        exchange, reply = self.api.operate(method, path, body, named)
        if exchange["status"] == 429 or not 200 <= exchange["status"] < 500:
            raise Unsettled
        return exchange["status"], exchange.get("error", reply)

    def must(self, method: str, path: str, body: Any = None) -> Any:
        status, reply = self.ask(method, path, body)
        if status != 200:
            raise Refused(f"{method} {path}: {reply}")
        return reply

    def path(self, suffix: str = "") -> str:
        self.registered.add(self.id + suffix)
        return sensor_path(self.id + suffix)

    def register(self, **fields: Any) -> None:
        self.must("PUT", self.path(), {**ROW, **fields})

    def moment(self) -> float:
        """A time that is clearly after the last step, and before the next."""
        sleep(2 * APART_S)
        millis = int(now() - 1000 * APART_S)
        # A whole second stands for any moment of it. Stories take this time and the one before it to be exact.
        return millis - 2 if millis % 1000 < 2 else millis

    def line(self, taken: float, **fields: Any) -> Json:
        return {"id": self.id, "taken_at": rfc_3339(taken), **fields}

    def push(self, *lines: Json) -> list[int]:
        """Returns the numbers of the refused lines."""
        self.pushed_at = now()
        refused = self.must("POST", "/v1/readings", list(lines))["refused"]
        self.saved_at = now()
        return sorted(line["line"] for line in refused)

    def value(self) -> float | None:
        reading = self.must("GET", self.path())["reading"]
        return reading and reading["value"]


def late_push(story: Story) -> object:
    story.register()
    earlier, later = story.moment(), story.moment()
    story.push(story.line(later, value=2))
    story.push(story.line(earlier, value=1))
    return story.value()


def push_from_before_a_closure(story: Story) -> object:
    story.register()
    earlier, later = story.moment(), story.moment()
    story.push(story.line(later, out_of_service=True))
    story.push(story.line(earlier, value=1))
    return story.must("GET", story.path() + "/estimate")["doubt"]


def push_from_a_former_place(story: Story, removed: bool = False) -> object:
    story.register()
    before = story.moment()
    if removed:
        story.must("DELETE", story.path())
    story.register(lat=51.6)
    story.push(story.line(before, value=1))
    dropped = story.value()
    story.push(story.line(story.moment(), value=2))
    return [dropped, story.value()]


def correction(story: Story) -> object:
    story.register()
    taken = story.moment()
    wrong, right = (story.line(taken, value=value, as_of=rfc_3339(story.moment())) for value in (1, 2))
    for line in wrong, right, wrong:
        story.push(line)
    return story.value()


def bad_lines(story: Story) -> object:
    story.register()
    first, second = story.moment(), story.moment()
    story.push(story.line(first, value=1))
    refused = story.push(
        story.line(now() + 600_000, value=3),
        story.line(now() - 367 * 86_400_000, value=4),
        story.line(first, value=5),
        story.line(second - 1, value=-1),
        story.line(second, value=6, id="never-registered"),
        story.line(second, value=2),
    )
    return [refused, story.value()]


def brief_change(story: Story) -> object:
    """A match comes and goes in one request, while a watch is open."""
    story.register(attributes={"story": story.id})
    story.push(story.line(story.moment(), value=1))
    events: list[Json] = []
    path = f"/v1/watch?kind={city.STORY_KIND}&gte=5&where.story={story.id}"
    together(
        lambda: events.extend(story.api.http.listen(path, {"X-Api-Key": story.api.keys[2]}, 11)[1]),
        lambda: (story.push(story.line(story.moment(), value=9), story.line(story.moment(), value=2))),
    )
    began = events and events[0]["event"] == "snapshot" and events[0]["at"] < story.pushed_at
    if (
        not began
        or not all(event.get("complete", True) for event in events)
        or events[-1]["at"] < story.saved_at + 2500
    ):
        raise Unsettled
    return any(row.get("reading", {}).get("value") == 9 for event in events for row in event.get("candidates", ()))


def bad_forms(story: Story) -> object:
    def by_id(*ids: object) -> int:
        return story.ask("POST", "/v1/search?gte=1&wait_ms=0", {"sensors": [{"id": f"none-{id}"} for id in ids]})[0]

    groups = story.ask("GET", SEARCH + "&mode=groups&group_by=zone&confidence=1")[0]
    return [groups, story.ask("GET", SEARCH + "&mode=any&limit=1001")[0], by_id(1, 1), by_id(*range(1001))]


def repeated_ticket(story: Story) -> object:
    ticket = story.must("POST", "/v1/tickets")["ticket"]
    bodies = ROW, ROW, {**ROW, "name": "other"}
    return [story.ask("PUT", story.path(), body, Harbinger_Ticket=ticket, If_None_Match="*")[0] for body in bodies]


def unknown_ticket(story: Story) -> object:
    return [story.ask("PUT", story.path(), ROW, Harbinger_Ticket="junk")[0], story.ask("GET", story.path())[0]]


def shares(story: Story) -> object:
    """These sensors are paused, since the field does not have them."""
    share: Json = {**ROW, "gateway": city.GATEWAYS[0], "paused": True, "device": "battery-" + city.new_name()}
    story.must("PUT", story.path(), {**share, "reads_per_hour": 20})
    status, problem = story.ask("PUT", story.path("b"), {**share, "reads_per_hour": 11})
    story.must("DELETE", story.path())
    later = [story.ask("PUT", story.path("b"), {**share, "reads_per_hour": reads})[0] for reads in (11, 10)]
    return [status, f"{story.id} holds 20" in problem.get("detail", ""), *later]


def shared_reports(story: Story) -> object:
    return story.ask("PUT", story.path(), {**ROW, "device": story.id, "reports": True})[0]


def bad_watches(story: Story) -> object:
    return [story.ask("GET", f"{WATCH}&{more}")[0] for more in ("mode=top", "confidence=1", "format=geojson")]


def large_requests(story: Story) -> object:
    deep = functools.reduce(lambda inner, _: {"a": inner}, range(20), dict[str, Any]())
    return [
        story.ask("GET", f"{SEARCH}&where.a={'x' * 33_000}")[0],
        story.ask("GET", SEARCH, X_Long="x" * 9000)[0],
        story.ask("PUT", story.path(), {**ROW, "name": "x" * 66_000})[0],
        story.ask("PUT", story.path(), {**ROW, "attributes": deep})[0],
    ]


def bad_shapes(story: Story) -> object:
    def circle(positions: int) -> list[list[float]]:
        turns = [2 * math.pi * n / (positions - 1) for n in range(positions - 1)]
        return [[math.cos(turn), math.sin(turn)] for turn in turns + [0]]

    projected = [[5e5, 2e5], [6e5, 2e5], [6e5, 3e5], [5e5, 2e5]]
    crossed = [[0.0, 0.0], [1.0, 1.0], [1.0, 0.0], [0.0, 1.0], [0.0, 0.0]]
    return [
        story.ask("POST", SEARCH, {"intersects": {"type": "Polygon", "coordinates": [ring]}})[0]
        for ring in (circle(10_001), circle(9)[:-1], crossed, projected, circle(10_000))
    ]


STORIES: dict[str, Callable[[Story], object]] = {
    "late push": late_push,
    "push from before a closure": push_from_before_a_closure,
    "push from a former place": push_from_a_former_place,
    "push from before a removal": functools.partial(push_from_a_former_place, removed=True),
    "correction": correction,
    "bad lines": bad_lines,
    "brief change": brief_change,
    "bad forms": bad_forms,
    "repeated ticket": repeated_ticket,
    "unknown ticket": unknown_ticket,
    "shares": shares,
    "shared reports": shared_reports,
    "bad watches": bad_watches,
    "large requests": large_requests,
    "bad shapes": bad_shapes,
    "second creation": lambda story: story.ask("POST", "/v1/cluster")[0],
}


class Storytellers:
    def __init__(self, api: Api, switches: Switches, *_: object) -> None:
        self.api, self.switches = api, switches

    def rates(self) -> dict[Job, float]:
        return {
            functools.partial(self.tell, name): 0.05 if name in ("bad shapes", "bad forms") else 0.3 for name in STORIES
        }

    def tell_all(self) -> None:
        together(*[lambda name=name: insist(lambda: self.tell(name), "the story " + name, 5) for name in STORIES])

    def tell(self, name: str) -> bool:
        self.switches.count_writes(1)
        try:
            return not self.switches.hold_writes.is_set() and self._tell(name)
        finally:
            self.switches.count_writes(-1)

    def _tell(self, name: str) -> bool:
        story, t0 = Story(self.api), now()
        try:
            self.api.save("story", name=name, outcome=STORIES[name](story), t0=t0, t1=now())
        except Refused as refusal:
            self.api.save("story", name=name, outcome=str(refusal), t0=t0, t1=now())
        except Unsettled:
            return False
        finally:
            for id in story.registered:
                with contextlib.suppress(Unsettled):
                    story.ask("DELETE", sensor_path(id))
        return True
