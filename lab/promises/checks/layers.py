"""Holds each listing of an OGC layer to the registry's history and to the contact log."""

import city
from checks.history import History
from checks.scope import scope
from checks.verdict import Verdict
from events import Event

COLUMNS = set("name out_of_service expected low high age_s last_value last_taken_at attributes".split())


def check(history: History, verdict: Verdict, event: Event) -> None:
    first, last = event["pages"][0], event["pages"][-1]
    where = {"query": event["query"], "t0": first["t0"], "t1": last["t1"], "server": last["server"]}
    refusal = where, last["status"], last.get("error")
    verdict.expect("P93", "no page of a layer gets a 400 or a 500", last["status"] not in (400, 500), *refusal)
    if history.is_calm(first["t0"], last["t1"]):
        verdict.expect("P93", "a layer is served outside faults", last["status"] == 200, *refusal)
    if not first["answer"]:
        return
    features = [feature for page in event["pages"] if page["answer"] for feature in page["answer"]["features"]]
    ids = {feature["id"] for feature in features}
    must, may = scope(history, event["query"], first["t0"], first["t1"])
    verdict.expect("P93", "a layer has no sensor twice", len(ids) == len(features), where)
    verdict.expect("P93", "a layer has nothing out of scope", ids <= may, where, sorted(ids - may)[:5])
    if last["answer"]:
        whole = must <= ids and len(ids) == first["answer"]["numberMatched"]
        verdict.expect(
            "P93", "a layer has every sensor, unless a page is refused", whole, where, sorted(must - ids)[:5]
        )
    for feature in features:
        columns = feature["properties"]
        verdict.expect("P93", "a feature has no label or verification", columns.keys() <= COLUMNS, where, feature)
        if columns.get("last_value") is not None and feature["id"] in city.UNCHANGED:
            real = any(c.value == columns["last_value"] for c in history.contacts.get(feature["id"], ()))
            verdict.expect("P93", "a feature's last value is in the contact log", real, where, feature)
