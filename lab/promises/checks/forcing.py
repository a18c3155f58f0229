"""Checks that `servers recover` forces no group unless the operator has named one of its servers as lost."""

import re

from checks.history import History
from checks.verdict import Verdict
from events import Event

CHECK = "P61", "a recovery forces only groups with a server that it was told is lost"
FORCED = re.compile(r"^Group (\d+) \(", re.MULTILINE)


def check(history: History, verdict: Verdict) -> None:
    for command in recoveries(history):
        named = re.search(r"--lost (\S+)", command["words"])
        lost = set(named[1].split(",")) if named else set()
        # A run that forced nothing goes on to tell of the last one that did.
        forced = [] if "nothing was forced" in command["output"] else FORCED.findall(command["output"])
        unasked = [group for group in map(int, forced) if not lost & members_lately(history, group, command["t0"])]
        verdict.expect(*CHECK, not unasked, unasked, command)


def recoveries(history: History) -> list[Event]:
    return [command for command in history.of("command") if command["words"].startswith("servers recover")]


def members_lately(history: History, group: int, until: float) -> set[str]:
    """The servers that any status has listed for the group since the cluster was last healthy."""
    since = max((heal["t0"] for heal in history.of("heal", healed=True) if heal["t1"] <= until), default=0)
    statuses = [e["reply"] for e in history.of("status", status=200) if since <= e["t0"] <= until]
    return {name for status in statuses for each in status["groups"] if each["id"] == group for name in each["members"]}
