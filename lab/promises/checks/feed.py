"""Holds the feed of readings to its order, and to the readings that answers showed."""

import bisect

from checks.history import History
from checks.search import unix_ms
from checks.shown import Shown
from checks.verdict import Verdict
from events import Event

DISASTERS = "loss", "recovered", "new cluster", "restored"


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
        for id, seq, _, _ in page["lines"]:
            if seq is not None:
                rises = seq > last_seqs.get(id, 0)
                verdict.expect("P180", "a sensor's numbers rise in the feed", rises, id, seq, page["t0"])
                last_seqs[id] = seq


def check_shown(history: History, verdict: Verdict, shown: Shown) -> None:
    pages = history.of("feed")
    fed = {(id, seq): (value, unix_ms(taken_at)) for page in pages for id, seq, value, taken_at in page["lines"]}
    gaps = [page["t1"] for page in pages if page["status"] == 410 and _cause(page) != "kind-deleted"]
    catch_ups = [page["t0"] for page in pages if page["status"] == 200 and not page["more"]]
    for id, seq, value, taken_at in shown.readings:
        # It is due once the reader has next caught up. A gap excuses it from when it was taken, since a restore
        # shows a reading from before its gap under a new number.
        due = bisect.bisect_right(catch_ups, shown.first_reply[id, seq][0])
        if due < len(catch_ups) and not any(unix_ms(taken_at) <= gap <= catch_ups[due] for gap in gaps):
            details = id, seq, value, unix_ms(taken_at), fed.get((id, seq))
            verdict.expect("P180", "the feed has every reading that was shown", details[-1] == details[2:4], *details)
