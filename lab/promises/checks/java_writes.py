"""Holds the tries that the proxies saw against what the Java client told its caller."""

import collections
import itertools

from checks.history import History
from checks.verdict import Verdict

TRANSIT_MS = 250  # The proxies may notice a request or a closed connection this late.
LONGEST_MS = 2 * 35_000 + 1000  # For the ticket, and then for the write.
MAY_BE_SAVED = "saved", "given up", "UNAVAILABLE"


def check(history: History, verdict: Verdict) -> None:
    tries_of = collections.defaultdict(list)
    for event in history.of("java try"):
        tries_of[event["name"]].append(event)
    for write in history.of("java write"):
        tries = tries_of[write["name"]]
        seen = write, tries[-5:]
        verdict.expect("P75", "a write by the Java client ends in time", write["t1"] - write["t0"] <= LONGEST_MS, *seen)
        for one, following in itertools.pairwise(tries):
            apart = one["t1"] <= following["t0"] + TRANSIT_MS
            verdict.expect("P86", "a write is never under way on two servers", apart, *seen)
            same = one["ticket"] and one["ticket"] == following["ticket"]
            verdict.expect("P86", "every try of a write carries the same ticket", same, *seen)
        if write["outcome"] == "given up":
            stopped = all(event["t0"] <= write["t1"] + TRANSIT_MS for event in tries)
            verdict.expect("P86", "a write that was given up is not sent again", stopped, *seen)
        if any(event["status"] == 200 for event in tries):
            verdict.expect("P86", "a saved write is never reported as refused", write["outcome"] in MAY_BE_SAVED, *seen)
