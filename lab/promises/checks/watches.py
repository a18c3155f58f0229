"""Replays each watch, and holds what its events add up to against the registry's history."""

import collections

import city
from checks.history import ISOLATING, History, in_force
from checks.recoveries import check_source
from checks.scope import is_at, scope
from checks.search import rows_of, unix_ms
from checks.shown import Shown
from checks.verdict import Verdict
from events import Event, Json, Row

CURRENT_MS = 2000  # A complete status covers all that was saved this long before it.
PROMPT_MS = 1000
SILENCE_MS = 6000
REVOCATION_MS = 5000 + 1000  # A server hears of a revocation within a second.
TRANSIT_MS = 500


class Watch:
    def __init__(self, history: History, verdict: Verdict, shown: Shown, event: Event) -> None:
        self.history, self.verdict, self.shown, self.watch = history, verdict, shown, event
        self.query, self.events, self.server = event["query"], event["events"], event["server"]
        self.rows: dict[str, Row] = {}  # What the events so far add up to.
        self.highest_seq: dict[str, int] = {}

    def check(self) -> None:
        t0, t1 = self.watch["t0"], min(self.watch["t1"], self.history.end)
        if self.history.is_calm(t0, t1):
            whole = self.events and all(event.get("complete", True) for event in self.events)
            self.expect("P100", "a watch is complete outside faults", whole, self.watch["status"])
        if not self.events:
            return
        snapshots = [event["event"] == "snapshot" for event in self.events if event["event"] in ("snapshot", "change")]
        self.expect("P98", "a watch has one snapshot, before any change", all(snapshots[:1]) and not any(snapshots[1:]))
        for event in self.events:
            if event["at"] <= t1:
                self.check_event(event)
        self.check_silences(t1)
        self.check_blindness(t1)
        self.check_revocation()

    def expect(self, promise: str, check: str, holds: object, *details: object) -> None:
        where = {key: self.watch.get(key) for key in ("t0", "t1", "server", "session", "query")}
        self.verdict.expect(promise, check, holds, where, *details)

    def check_event(self, event: Json) -> None:
        at = event["at"]
        if event["event"] in ("change", "status") and self.history.is_calm(self.watch["t0"], at):
            wrong = self.wrong_rows(at - PROMPT_MS, at)
            self.expect("P100", "a watch is at most 1 s behind the registry outside faults", not wrong, at, wrong)
        if event["event"] in ("snapshot", "change"):
            self.apply(event)
        if "counts" in event:
            self.expect("P97", "a watch verifies nothing", not event["counts"]["verified_match"], at)
        if event["event"] == "snapshot" and event["complete"]:
            wrong = self.wrong_rows(self.watch["t0"], at)
            self.expect("P98", "a complete snapshot has exactly the sensors in scope", not wrong, at, wrong)
        if event["event"] == "status" and event["complete"]:
            self.check_complete_status(event)

    def apply(self, event: Json) -> None:
        at = event["at"]
        if event.get("left"):
            stayed = scope(self.history, self.query, self.watch["t0"], at)[0] & set(event["left"])
            self.expect("P101", "no sensor that stayed in scope is said to have left", not stayed, at, sorted(stayed))
            for id in event["left"]:
                self.rows.pop(id, None)
        for row in rows_of(event):
            id = row["id"]
            self.rows[id] = row
            self.expect("P97", "a watch verifies nothing", row["label"] != "verified-match", at, row)
            if "reading" in row and id not in city.MODELS:
                seq, before = row["reading"]["seq"], self.highest_seq.get(id, 0)
                self.expect("P102", "seq never falls within a watch", seq >= before, at, row, before)
                self.highest_seq[id] = max(seq, before)
                self.shown.note(id, row["reading"], {**self.watch, "t1": at})

    def wrong_rows(self, t0: float, t1: float) -> list[tuple[str, str]]:
        """Some ways in which the rows differ from every state that the registry may have had in this time."""
        must, may = scope(self.history, self.query, t0, t1)
        wrong = [(id, "lacking") for id in must - self.rows.keys()] + [(id, "stray") for id in self.rows.keys() - may]
        for id in (self.rows.keys() & may) - city.UNCHANGED:
            row = self.rows[id]
            if "lat" in row and not any(v and is_at(v, row) for v in self.history.sensors.possible(id, t0, t1)):
                wrong.append((id, "misplaced"))
        return wrong[:5]

    def check_complete_status(self, status: Json) -> None:
        since, at = unix_ms(status["sent_at"]) - CURRENT_MS, status["at"]
        wrong = self.wrong_rows(since, at)
        self.expect("P99", "at a complete status the rows are exactly the sensors in scope", not wrong, status, wrong)
        labels = collections.Counter(row["label"].replace("-", "_") for row in self.rows.values())
        labels["in_scope"] = len(self.rows)
        self.expect(
            "P99", "a complete status counts the rows", labels == collections.Counter(status["counts"]), status, labels
        )
        for id, row in self.rows.items():
            if "reading" in row and id not in city.MODELS:
                self.shown.note_current(id, row["reading"]["seq"], since, self.server)
        if self.server is None:
            check_source(self.history, self.verdict, self.rows, since, at)

    def check_silences(self, t1: float) -> None:
        """A server sends a status every 5 s. The Java client may stay silent only once it has said that it is blind."""
        blind = False
        for event, until in zip(self.events, [event["at"] for event in self.events[1:]] + [t1]):
            at, blind = event["at"], not event.get("complete", not blind) or event["event"] == "end"
            if self.server is None:
                told = blind or until - at <= SILENCE_MS + TRANSIT_MS
                self.expect("P103", "the Java client says that it is blind after 6 s of silence", told, at, until)
            elif self.history.is_up(self.server, at, until):
                self.expect("P99", "a running server is never silent for 6 s", until - at <= SILENCE_MS, at, until)

    def check_blindness(self, t1: float) -> None:
        for fault in self.history.faults_during(self.watch["t0"], t1):
            if fault["name"] in ISOLATING and fault["servers"] == [self.server]:
                due, until = in_force(fault)[0] + CURRENT_MS + TRANSIT_MS, min(in_force(fault)[1], t1)
                if due < until and self.history.is_up(self.server, fault["t0"], until):
                    said = [(event["at"], event["complete"]) for event in self.events if "complete" in event]
                    standing = [s for s in said if s[0] <= due][-1:] + [s for s in said if due < s[0] < until]
                    blind = not any(complete for _, complete in standing)
                    self.expect("P101", "a server that is cut off says so within 2 s", blind, fault, standing)

    def check_revocation(self) -> None:
        for write in self.history.of("key", status=200) if "key_name" in self.watch else ():
            due = write["t1"] + REVOCATION_MS
            if self.watch["key_name"] in write["rows"] and self.history.is_calm(self.watch["t0"], due):
                last = self.events[-1]
                late = [event for event in self.events[:-1] if event["at"] > write["t1"] + PROMPT_MS]
                ended = last["event"] == "end" and last["status"] == 401 and last["at"] <= due
                self.expect("P104", "revoking a key ends its watches within 5 s", ended and not late, write, last)
