"""Holds the feed of readings to its order, to what sensors really said, and to the readings that answers showed."""

import bisect

import city
from checks.history import History
from checks.pushes import is_acknowledged
from checks.search import unix_ms
from checks.shown import Shown
from checks.verdict import Verdict
from events import Event

DISASTERS = "loss", "recovered", "new cluster", "restored"
WAITING_MS = 20_000  # A push that waits for a number has its line within 16 s.
_CITY = set(city.EVERY)


def _cause(page: Event) -> str:
    problem = page.get("error")  # It is a text if no reply came.
    return str(problem.get("gap", {}).get("cause")) if isinstance(problem, dict) else ""


def check(history: History, verdict: Verdict) -> None:
    disasters = [event for op in DISASTERS for event in history.of(op)]
    deletions = [event for event in history.of("deletion") if event["field"] == "kind"]
    reasons_by_cause: dict[str, list[Event]] = {"kind-deleted": deletions + disasters, "expired": []}
    last_seqs: dict[str, int] = {}
    for page in history.of("feed"):
        reasons = reasons_by_cause.get(_cause(page), disasters)
        explained = page["status"] != 410 or any(reason["t0"] < page["t1"] for reason in reasons)
        verdict.expect("P181", "only a recovery or a restore causes a gap", explained, page)
        if history.is_calm(page["t0"] - 2000, page["t1"]) and page["status"] != 401:
            verdict.expect("P181", "the feed is served outside faults", page["status"] in (200, 410), page)
        for id, seq, value, _ in page["lines"]:
            if seq is not None:
                rises = seq > last_seqs.get(id, 0)
                verdict.expect("P180", "a sensor's numbers rise in the feed", rises, id, seq, page["t0"])
                last_seqs[id] = seq
                if id in _CITY:
                    tries = history.by_seq.get((id, seq), ())
                    real = any(c.value == value for c in tries)
                    verdict.expect("P180", "a line's reading is in the contact log", real, id, seq, value, tries)
    check_pushes(history, verdict)
    if has_second_reader(history):
        check_second_reader(history, verdict)


def has_second_reader(history: History) -> bool:
    """A disaster may cost lines that the first reader got."""
    return bool(history.of("feed again")) and not any(history.of(op) for op in DISASTERS)


def _gaps(pages: list[Event]) -> list[float]:
    return [page["t1"] for page in pages if page["status"] == 410 and _cause(page) != "kind-deleted"]


def _catch_ups(pages: list[Event]) -> list[float]:
    return [page["t0"] for page in pages if page["status"] == 200 and not page["more"]]


def check_pushes(history: History, verdict: Verdict) -> None:
    """Whatever the order of their arrival. Each of a sensor's readings has a value of its own."""
    pages = history.of("feed")
    fed = {(id, value) for page in pages for id, _, value, _ in page["lines"]}
    gaps, catch_ups = _gaps(pages), _catch_ups(pages)
    for push in history.of("push", via="http"):
        due = bisect.bisect_right(catch_ups, push["t1"] + WAITING_MS)
        for id, value, taken in push["readings"]:
            if (
                is_acknowledged(push)
                and due < len(catch_ups)
                and not any(taken <= gap <= catch_ups[due] for gap in gaps)
            ):
                verdict.expect("P180", "the feed has every acknowledged push", (id, value) in fed, id, value, push)


def check_second_reader(history: History, verdict: Verdict) -> None:
    """It starts from the oldest line at the end of the run, when every server has been killed at least once."""
    again = history.of("feed again")
    for page in again:
        verdict.expect("P181", "a reader that starts at the end meets no gap", not _gaps([page]), page)
    kept = {tuple(line) for page in again for line in page["lines"]}
    for page in history.of("feed"):
        if page["t1"] < again[0]["t0"] and page["lines"]:
            lost = [line for line in page["lines"] if line[0] in _CITY and tuple(line) not in kept]
            verdict.expect("P181", "it gets every line that the first reader got", not lost, page["t0"], lost[:5])


def check_shown(history: History, verdict: Verdict, shown: Shown) -> None:
    pages = history.of("feed")
    fed = {(id, seq): (value, unix_ms(taken_at)) for page in pages for id, seq, value, taken_at in page["lines"]}
    gaps, catch_ups = _gaps(pages), _catch_ups(pages)
    for id, seq, value, taken_at in shown.readings:
        # It is due once the reader has next caught up. A gap excuses it from when it was taken, since a restore
        # shows a reading from before its gap under a new number.
        due = bisect.bisect_right(catch_ups, shown.first_reply[id, seq][0])
        if due < len(catch_ups) and not any(unix_ms(taken_at) <= gap <= catch_ups[due] for gap in gaps):
            details = id, seq, value, unix_ms(taken_at), fed.get((id, seq))
            verdict.expect("P180", "the feed has every reading that was shown", details[-1] == details[2:4], *details)
