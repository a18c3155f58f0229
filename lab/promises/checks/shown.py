"""Gathers the readings that any reply showed."""

from checks.register import FOREVER
from checks.verdict import Verdict
from events import Exchange, Json, Row


class Shown:
    """Any chain of requests that each wait for the last is a client, so all are compared with each other."""

    def __init__(self, verdict: Verdict) -> None:
        self._expect = verdict.expect
        # For each id and seq, a time and a server.
        self.first_reply: dict[tuple[str, int], tuple[float, int]] = {}
        self.last_request: dict[tuple[str, int], tuple[float, int]] = {}
        self.last_current: dict[tuple[str, int], tuple[float, int]] = {}
        self.readings: set[tuple[str, int, float, str]] = set()
        self.places: dict[tuple[str, int, float, float], float] = {}
        self.times = 0
        self._delivered: dict[tuple[str, str], int] = {}

    def note(
        self, id: str, reading: Json, exchange: Exchange, session: str | None = None, place: Row | None = None
    ) -> None:
        key = id, reading["seq"]
        self.times += 1
        if exchange["t1"] < self.first_reply.get(key, (FOREVER,))[0]:
            self.first_reply[key] = exchange["t1"], exchange["server"] or 0
        if exchange["t0"] > self.last_request.get(key, (0,))[0]:
            self.last_request[key] = exchange["t0"], exchange["server"] or 0
        self.readings.add((*key, reading["value"], reading["taken_at"]))
        if place and "lat" in place:
            self.places.setdefault((*key, place["lat"], place["lon"]), exchange["t0"])
        if session:
            before = self._delivered.get((session, id), 0)
            self._expect(
                "P74",
                "seq never falls in a Java session, in order of delivery",
                reading["seq"] >= before,
                session,
                key,
                before,
                exchange["t1"],
            )
            self._delivered[session, id] = max(before, reading["seq"])

    def note_current(self, id: str, seq: int, at: float, server: int | None) -> None:
        """A watch has said that this was still the sensor's newest reading at that time."""
        claim = at, server or 0
        self.last_current[id, seq] = max(claim, self.last_current.get((id, seq), claim))

    def add(self, other: "Shown") -> None:
        for key, reply in other.first_reply.items():
            self.first_reply[key] = min(reply, self.first_reply.get(key, reply))
        for key, request in other.last_request.items():
            self.last_request[key] = max(request, self.last_request.get(key, request))
        for key, claim in other.last_current.items():
            self.last_current[key] = max(claim, self.last_current.get(key, claim))
        self.readings |= other.readings
        self.places.update(other.places)
        self.times += other.times

    def __getstate__(self) -> Json:
        return {name: value for name, value in vars(self).items() if not name.startswith("_")}
