"""Checks the operator's recoveries, and the fence between the generations of a cluster."""

import itertools
from collections.abc import Collection

from checks.history import History
from checks.verdict import Verdict
from events import Exchange

# By what is used after a recovery: the promise, the check, and the status.
OUTDATED = {
    "a ticket": ("P123", "a ticket from before a recovery gets a 409", 409),
    "the old cluster's ticket": ("P123", "a ticket from before a rescue gets a 400, as one never issued", 400),
    "the old token": ("P140", "after a rescue, the old token does not even serve `status`", 401),
    "a push key": ("P140", "no key that pushes outlives a rescue", 401),
}


def check(history: History, verdict: Verdict) -> None:
    check_commands(history, verdict)
    check_generations(history, verdict)


def check_commands(history: History, verdict: Verdict) -> None:
    for event in history.of("wrong recovery"):
        verdict.expect("P61", "a recovery is refused if it " + event["what"], event["status"] > 200, event)
    for event in history.of("recovered"):
        verdict.expect("P61", "a recovery succeeds at the first try", event["tries"] == 1, event)
    for event in history.of("rescue restored"):
        honest = event["said_to_be_whole"] != event["lacks_sensors"]
        verdict.expect("P62", "the restore of a rescue succeeds unless sensors are missing from it", honest, event)
    for event in history.of("needless recovery"):
        same = event["done"] and event["status"] == 200 and event["generation"] == event["generation_before"]
        verdict.expect("P81", "a plain recovery of a healthy cluster forces nothing", same, event)
    for event in history.of("plain recovery"):
        if event["needed"]:
            verdict.expect(
                "P81", "it is refused if the absent server may hold the last writes", not event["done"], event
            )
        before, after = event["generations"]
        verdict.expect("P81", "a plain recovery after a power cut forces nothing", before and before == after, event)
    for event in history.of("outdated"):
        promise, rule, status = OUTDATED[event["what"]]
        if 200 <= event["status"] < 500:
            verdict.expect(promise, rule, event["status"] == status, event)
    for event in history.of("key after a recovery", confirmed=False):
        verdict.expect("P61", "a recovery of the metadata turns the keys off", event["status"] == 503, event)
    for event in history.of("key after a recovery", confirmed=True):
        verdict.expect("P61", "a key that is confirmed works with its old secret", event["status"] == 200, event)
    for event in history.of("old cluster serves"):
        verdict.expect("P141", "lost servers that start again wait until they are told to go on", event["told"], event)
    for event in history.of("old cluster asked"):
        verdict.expect("P141", "until then they save nothing and call no answer complete", not event["served"], event)
    for event in history.of("set aside"):
        verdict.expect("P84", "a lost server that returns sets its data aside", event["files"], event)
    for event in history.of("copy with a hole"):
        refused = not event["done"] and not event["saved"]
        verdict.expect("P85", "backup and export are refused while sensors are missing", refused, event)


def check_generations(history: History, verdict: Verdict) -> None:
    calm = [e for e in history.of("status", status=200) if history.is_calm(e["t0"], e["t1"])]
    for before, after in itertools.pairwise(calm):
        if any(before["t0"] < e["t0"] < after["t0"] for e in history.of("new cluster")):
            continue
        if history.was_lost(before["t0"], after["t0"]):
            verdict.expect(
                "P94", "a forced recovery raises the generation", _is_older(before, after), *_seen(before, after)
            )
        else:
            same = before["generation"] and before["generation"] == after["generation"]
            verdict.expect("P94", "nothing else changes the generation", same, *_seen(before, after))
    for old in history.of("old answer"):
        verdict.expect("P95", "gateways read nothing for the old cluster", not old["counts"]["verified_match"], old)
        for new in [e for e in calm if e["t0"] > old["t1"]][:1]:
            verdict.expect("P94", "the old cluster states a lower generation", _is_older(old, new), *_seen(old, new))


def check_source(history: History, verdict: Verdict, ids: Collection[str], t0: float, t1: float) -> None:
    """The Java client says that these were all the sensors at a spot. Only the new cluster has a marker there."""
    for spell in history.of("two clusters"):
        if spell["t0"] <= t0 and t1 <= spell["t1"]:
            marked = set(ids) & set(spell["markers"])
            verdict.expect("P95", "the Java client takes nothing from the old cluster", marked, t0, t1)


def _is_older(one: Exchange, other: Exchange) -> bool:
    (cluster, number), (other_cluster, other_number) = (e["generation"].split(".") for e in (one, other))
    return cluster == other_cluster and int(number) < int(other_number)


def _seen(*exchanges: Exchange) -> list[object]:
    return [(e["t0"], e["server"], e["generation"]) for e in exchanges]
