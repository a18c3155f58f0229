"""Checks the rounds of races.py, and what the operator exported."""

from checks.history import History
from checks.registry import check_listing
from checks.verdict import Verdict
from events import Event


def is_judged(history: History, e: Event) -> bool:
    """A round is passed over if a majority was lost during it."""
    return not history.was_lost(e["t0"], e["t1"]) and not any(
        f["name"] in ("shard loss", "restore") for f in history.faults_during(e["t0"], e["t1"])
    )


def arrived_first(history: History, e: Event) -> bool:
    """The guarantee excuses a write that lay in the socket of a paused server, or through a stall of under 0.4 s."""
    t0, t1 = e["first"]["t0"], e["second"]["t0"]
    return t1 - t0 > 400 + 40 and history.is_up(e["first"]["server"], t0, t1)


def check(history: History, verdict: Verdict) -> None:
    for e in filter(lambda e: is_judged(history, e), history.of("race")):
        found = e["found"] or {}
        for part, (value, status) in e["sent"].items():
            before = e["base"].get(part)
            allowed = [value] if status == 200 else [before] if 400 <= status < 500 or status < 0 else [value, before]
            holds = found.get(part) in allowed and found.get("round") == e["base"]["round"]
            verdict.expect("P44", "changes to one sensor at once keep each other's fields", holds, part, e)
    for e in filter(lambda e: is_judged(history, e), history.of("conditional")):
        winners = list(e["statuses"].values()).count(200)
        verdict.expect("P114", "at most one of several writes to one version succeeds", winners <= 1, e)
        if history.is_calm(e["t0"], e["t1"]):
            verdict.expect("P114", "one of them does, outside faults", winners, e)
    for e in history.of("held"):
        verdict.expect("P92", "a held write is refused", e["status"] != 200, e)
        if is_judged(history, e):
            verdict.expect("P92", "the write with the later ticket stays", e["found"] == e["kept"], e)
    for e in filter(lambda e: is_judged(history, e), history.of("map")):
        verdict.expect("P43", "a gateway, kind or setting is as last acknowledged", e["found"] == e["kept"], e)
    for e in filter(lambda e: is_judged(history, e), history.of("deletion")):
        put, deleted = e["statuses"]["PUT"] == 200, e["statuses"]["DELETE"] == 200
        holds = not (put and deleted) and e["found"] != [200, 404] and not (put and e["found"][0] == 404)
        verdict.expect("P4", "no sensor outlives its kind or gateway, or goes with it", holds, e)
    for e in filter(lambda e: is_judged(history, e) and arrived_first(history, e), history.of("overtaken")):
        verdict.expect("P79", "a write is not undone by one that arrived before it", e["found"] == e["kept"], e)
    for e in filter(lambda e: is_judged(history, e), history.of("shortened")):
        verdict.expect("P80", "every search goes by a change to a kind at once", set(e["labels"]) <= {"unchecked"}, e)
    for e in history.of("export"):
        check_listing(history, verdict, "P46", "an export", e, e["listed"])
    for e in history.of("import"):
        verdict.expect("P49", "an export imports back, and changes nothing", e["done"] and not e["changed"], e)
