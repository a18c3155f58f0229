"""Holds the requests that reached the fleet's devices against the answers, the probes and the budgets."""

import bisect
import collections
import itertools

import fleet
from checks.contacts import HOUR_MS
from checks.history import History
from checks.verdict import Verdict
from events import Event

VERIFYING = "fresh", "shared", "pair"
FRESH_MS = 5000
LEAST_EXPOSURE_MS = 1_000_000  # Summed over sensors. With less, a rate of reads says little.

Requests = dict[str, list[Event]]  # By device, in order of time.


def check(history: History, verdict: Verdict) -> None:
    requests: Requests = collections.defaultdict(list)
    for request in history.of("device"):
        requests[request["device"]].append(request)
    check_verified(history, verdict, requests)
    check_probes(history, verdict, requests)
    check_shared_budgets(verdict, requests)
    check_choice_of_reads(history, verdict, requests)


def count(requests: list[Event], after: float, until: float) -> int:
    first, stop = (bisect.bisect_right(requests, time, key=lambda request: request["t0"]) for time in (after, until))
    return stop - first


def check_verified(history: History, verdict: Verdict, requests: Requests) -> None:
    for look in history.of("look", kind=fleet.READ_KIND):
        for id, row in look["rows"].items():
            verified, seen = row.get("label") == "verified-match", (id, look["t0"], row)
            fresh = [r["value"] for r in requests[fleet.DEVICE_OF[id]] if look["t0"] - FRESH_MS < r["t0"] < look["t1"]]
            if not id.startswith(VERIFYING):
                if fresh or verified:
                    verdict.expect("P89", "no stored, cached or doubtful reply verifies", not verified, *seen)
            elif verified:
                real = row["reading"]["value"] in fresh
                verdict.expect("P89", "a verified value is one that its device has just given", real, *seen, fresh)


def check_probes(history: History, verdict: Verdict, requests: Requests) -> None:
    for listed in history.of("probes"):
        asked = count(requests[listed["id"]], listed["t1"] - HOUR_MS + 10_000, listed["t0"])
        verdict.expect("P89", "a device is asked once for each probe", asked <= listed["count"], listed, asked)


def check_shared_budgets(verdict: Verdict, requests: Requests) -> None:
    """As for P3, a contact is a case only if the budget is nearly spent."""
    for device in fleet.SHARED | fleet.PAIRS:
        for last in requests[device]:
            in_the_hour = count(requests[device], last["t0"] - HOUR_MS, last["t0"])
            if in_the_hour >= 25:
                verdict.expect(
                    "P106", "at most 30 contacts in any hour, of devices that had 25", in_the_hour <= 30, last
                )


def certainty(probability: float | None) -> str | None:
    if probability is None:
        return None
    return "sure" if abs(probability - 0.5) >= 0.49 else "doubtful" if abs(probability - 0.5) < 0.4 else None


def check_choice_of_reads(history: History, verdict: Verdict, requests: Requests) -> None:
    """Each read is booked to what the answer before it said of its sensor. The planner audits sure forecasts too."""
    reads: dict[str | None, float] = collections.defaultdict(float)
    exposure_ms: dict[str | None, float] = collections.defaultdict(float)
    for look, following in itertools.pairwise(history.of("look", kind=fleet.PLANNED_KIND)):
        if following["t1"] - look["t1"] < FRESH_MS:
            for id, row in look["rows"].items():
                reads[certainty(row["probability"])] += count(requests[id], look["t1"], following["t1"])
                exposure_ms[certainty(row["probability"])] += following["t1"] - look["t1"]
    # A disaster spends the budgets, and there may then be no choice to judge.
    has_choice = reads["sure"] + reads["doubtful"] > 0 or not history.was_lost(0, history.end)
    if has_choice and min(exposure_ms["sure"], exposure_ms["doubtful"]) >= LEAST_EXPOSURE_MS:
        sure, doubtful = (reads[sort] / exposure_ms[sort] * HOUR_MS for sort in ("sure", "doubtful"))
        verdict.expect(
            "P91", "sure sensors are read under half as often as doubtful ones", sure < doubtful / 2, sure, doubtful
        )
