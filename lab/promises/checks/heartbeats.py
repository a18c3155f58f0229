"""Holds the use of a sensor's silence to its pushes, and to what its source has stated."""

import bisect

import fleet
from checks.history import History
from checks.pushes import last_loss
from checks.verdict import Verdict
from events import Event

COVERED_MS = 30_000
OVERDUE_MS = 1100 * fleet.HEARTBEAT_S + 5000
SLACK_MS = 1000  # The cluster keeps a time of its own.
SPREADING_MS = 3000  # For a new coverage to reach every replica outside faults.


def check(history: History, verdict: Verdict) -> None:
    for e in history.of("silence"):
        if e["silence"] == "counts":
            verdict.expect("P166", "silence counts only if covered, and not overdue", may_count(history, e["id"], e), e)
        if must_count(history, e["id"], e):
            verdict.expect("P166", "it then does count, outside faults", e["silence"] == "counts", e)
    for look in history.of("look", kind=fleet.BEATING_KIND):
        for id, row in look["rows"].items():
            check_row(history, verdict, look, id, row.get("label", "rejected"))


def check_row(history: History, verdict: Verdict, look: Event, id: str, label: str) -> None:
    seen = id, look["t0"], look["server"], look["rows"][id]
    verdict.expect("P166", "silence never verifies", label != "verified-match", *seen)
    own_s = look["query"].get("max_age_s")
    limit_ms = 1000 * (own_s or fleet.BEATING_MAX_AGE_S) + SLACK_MS
    if not _between(history.of("heartbeat", id=id), look["t0"] - limit_ms, look["t1"]):
        if own_s:
            verdict.expect("P166", "a search's own max_age_s holds all the same", label == "unchecked", *seen)
        elif label != "unchecked":
            counts = may_count(history, id, look)
            verdict.expect("P166", "past the kind's max_age_s, only such a silence labels", counts, *seen)


def _between(events: list[Event], first: float, last: float) -> list[Event]:
    start, stop = (bisect.bisect_left(events, time, key=lambda event: event["t0"]) for time in (first, last))
    return events[start:stop]


def may_count(history: History, id: str, asked: Event) -> bool:
    t0, t1 = asked["t0"], asked["t1"]
    pushes = _between(history.of("heartbeat", id=id, named=True), t0 - OVERDUE_MS - SLACK_MS, t1)
    coverages = _between(history.of("coverage"), t0 - COVERED_MS - SLACK_MS, t1)
    if history.is_calm(t0 - COVERED_MS, t1):
        # A statement replaces those before it.
        arrived = [c for c in coverages if c["status"] == 200 and c["t1"] < t0 - SPREADING_MS]
        coverages = coverages[coverages.index(arrived[-1]) :] if arrived else coverages
    return any(push["taken"] >= coverage["since"] - SLACK_MS for push in pushes for coverage in coverages)


def must_count(history: History, id: str, asked: Event) -> bool:
    """Its source has been in order for a whole heartbeat, and it has pushed in that time."""
    start, t0, t1 = asked["t0"] - 1000 * fleet.HEARTBEAT_S, asked["t0"], asked["t1"]
    coverages = _between(history.of("coverage"), start - 10_000, t1)
    pushes = _between(history.of("heartbeat", id=id), start, t1)
    return (
        history.is_calm(start - 10_000, t1)
        and last_loss(history, t1) < start
        and id.startswith("beating")
        and len(coverages) >= 8
        and all(coverage["status"] == 200 and coverage["since"] < start - SLACK_MS for coverage in coverages)
        and all(push["saved"] for push in pushes)
        and any(push["t1"] < t0 for push in pushes)
    )
