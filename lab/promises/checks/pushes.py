"""Holds the readings that searches show against those that were pushed, published or put in a feed."""

import bisect
import collections
from typing import NamedTuple

import fleet
from checks.history import History
from checks.search import unix_ms
from checks.verdict import Verdict
from events import Event, Row

RELAY_MS = 30_000  # What a gateway gets to pass a reading on, outside faults. It may be restarted meanwhile.
CLOCK_MS = 100  # The cluster keeps a time of its own.
KEPT = {
    "http": ("P108", "a search shows an acknowledged push or a later one"),
    "mqtt": ("P111", "a search shows a published message or a later one"),
    "gbfs": ("P112", "a search shows a fetched count or a later one"),
    "device": ("P113", "a reply teaches the other sensors of its device"),
}


class Push(NamedTuple):
    """A sensor's later readings have higher values."""

    value: float
    taken: float
    event: Event


def check(history: History, verdict: Verdict) -> None:
    pushes = collections.defaultdict(list)
    for event in history.of("push"):
        for id, value, taken in event["readings"]:
            pushes[id].append(Push(value, taken, event))
    looks = history.of("look", kind=fleet.PUSHED_KIND)
    for id, its_pushes in pushes.items():
        shown = [(look, look["rows"][id]) for look in looks if id in look["rows"]]
        check_shown(verdict, id, its_pushes, shown)
        check_kept(history, verdict, id, its_pushes, shown)
    for event in history.of("push", via="http"):
        if history.is_calm(event["t0"], event["t1"]) and event["status"] != 401:
            verdict.expect("P108", "a push succeeds outside faults", is_acknowledged(event), event)
    for event in history.of("forbidden push"):
        verdict.expect("P110", "only a key for its own gateway pushes for a sensor", not is_acknowledged(event), event)


def is_acknowledged(event: Event) -> bool:
    return event["status"] == 200 and not event.get("refused")


def check_shown(verdict: Verdict, id: str, pushes: list[Push], shown: list[tuple[Event, Row]]) -> None:
    """One client made these searches, each after the last had ended."""
    first_sent = {push.value: push for push in reversed(pushes)}
    before = None
    for look, row in shown:
        if reading := row.get("reading"):
            seen, push = (id, look["t0"], look["server"], row), first_sent.get(reading["value"])
            verdict.expect("P109", "a push never verifies", row["label"] != "verified-match", *seen)
            real = push and push.event["t0"] < look["t1"] and unix_ms(reading["taken_at"]) <= push.taken + CLOCK_MS
            verdict.expect("P109", "a reading was pushed, and looks no younger than it is", real, *seen, push)
            if before:
                rises = reading["seq"] >= before["seq"] + (reading["value"] != before["value"])
                verdict.expect("P109", "seq never falls, and rises with each new reading", rises, *seen, before)
            before = reading


def last_loss(history: History, until: float) -> float:
    """When the last disaster ended that may have cost a shard its readings."""
    disasters = [e for op in ("loss", "recovered", "new cluster", "restored") for e in history.of(op)]
    return max((e.get("t1", e["t0"]) for e in disasters if e["t0"] <= until), default=0)


def is_being_saved(history: History, look: Event, row: Row, pushes: list[Push]) -> bool:
    """A search leaves out a reading whose successor is still being saved, and then gives one of two reasons."""
    if "reading" in row or row.get("reason") not in ("shard-unavailable", "not-waited"):
        return False
    return row["reason"] == "shard-unavailable" or any(may_be_under_way(history, push, look) for push in pushes)


def may_be_under_way(history: History, push: Push, look: Event) -> bool:
    """One that was not acknowledged, or that a gateway passes on, may reach its shard for a while yet."""
    is_settled = push.event["via"] == "http" and is_acknowledged(push.event)
    end = push.event["t1"] + (0 if is_settled and history.is_calm(look["t0"], look["t1"]) else RELAY_MS)
    return push.event["t0"] < look["t1"] and look["t0"] < end


def check_kept(history: History, verdict: Verdict, id: str, pushes: list[Push], shown: list[tuple[Event, Row]]) -> None:
    via = pushes[0].event["via"]
    saved = [push for push in pushes if is_acknowledged(push.event)]
    if via == "device":  # The gateway keeps these only in its memory.
        saved = [push for push in saved if history.is_calm(push.taken, push.taken + RELAY_MS)]
    newest: list[Push] = []  # Each is later than all that were saved before it.
    for push in saved:
        if not newest or push.value > newest[-1].value:
            newest.append(push)
    for look, row in shown:
        due = look["t0"] if via == "http" else look["t0"] - RELAY_MS
        told = look["complete"] and not is_being_saved(history, look, row, pushes)
        stop = bisect.bisect_left(newest, due, key=lambda push: push.event["t1"])
        if told and stop and (via == "http" or history.is_calm(due, look["t0"])):
            push = newest[stop - 1]
            if push.taken > last_loss(history, look["t1"]):
                kept = "reading" in row and row["reading"]["value"] >= push.value
                verdict.expect(*KEPT[via], kept, id, look["t0"], look["server"], row, push)
