"""Lies about a peak of traffic, a stalled reader and servers that must wait."""

from checks.episodes import WAITING
from lies.catalog import simple

simple(
    "P90", "99.9% of 3,000 searches a second are whole within 1 s", "fault", {"due": 1000, "whole": 998}, name="peak"
)
simple("P105", "a slow reader's watch skips no change", "slow watch", {"values": {"ticker-0-0": [1, 2, 4]}})
simple("P105", "a reader that is far behind gets an `end`", "slow watch", {"end": None})
for since, (promise, rule) in WAITING.items():
    simple(promise, rule, "waiting", {"status": 200, "reply": {"complete": True}}, since=since)
for since in "its seeds answer", "it has a running seed beside a removed one":
    old_answer = {"complete": True, "candidates": [{"id": "early"}]}
    simple("P107", "a server has every sensor once " + since, "rejoined", {"answer": old_answer}, since=since)
