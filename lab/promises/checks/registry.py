"""Holds look-ups, listings, backups and restores to the writes that were acknowledged."""

import collections
from collections.abc import Iterable, Sequence

import city
import fleet
from checks.history import History
from checks.missing import refused_as_missing
from checks.register import Register
from checks.shown import Shown
from checks.verdict import Verdict
from events import Event, Json, Row

_MODELS, _MOVED_MODELS = set(city.MODELS), set(city.MOVED_MODELS)
_RACED = {"spare", "passing", "held0", "held1", "held2"}  # The gateways of driver/races.py.


def fields(state: Row | None) -> Row | None:
    return state and {field: state[field] for field in city.FIELDS}


def check_lookup(history: History, verdict: Verdict, shown: Shown, event: Event) -> None:
    if event["found"] is None:
        return
    where = {key: event[key] for key in ("t0", "t1", "server")}
    for id in event["ids"]:
        state, allowed = event["found"].get(id), history.sensors.possible(id, event["t0"], event["t1"])
        holds = fields(state) in allowed
        verdict.expect(
            "P4", "a look-up shows the last acknowledged write or a later one", holds, id, where, state, allowed[-3:]
        )
        check_cause(history, verdict, id, state, holds, where)
        if state and id in _MODELS:
            check_model(history, verdict, "P42", id, state, where)
        elif state and state["reading"]:
            shown.note(id, state["reading"], event, place=state)


def check_cause(history: History, verdict: Verdict, id: str, state: Row | None, holds: object, where: Json) -> None:
    """Names the promise more closely, by the write that shows."""
    written = history.writes_by_name.get(state["name"]) if state else None
    if written and written[0].get("partial"):
        row = written[1]
        verdict.expect("P44", "fields that are left out keep their values", fields(state) == row, id, where, state, row)
    recent = history.sensors.during(id, where["t0"] - 60_000, where["t1"]) if id in history.sensors.versions else ()
    overtaken = [v for v in recent if not v.acknowledged and v.end < where["t0"]]
    if overtaken and not history.was_lost(0, where["t1"]):
        verdict.expect(
            "P43",
            "a write that got no 200 never undoes a later one",
            holds or fields(state) not in [v.value for v in overtaken],
            id,
            where,
            state,
            overtaken,
        )


def check_model(history: History, verdict: Verdict, promise: str, id: str, state: Row, where: Json) -> None:
    allowed = history.models.possible(id, where["t0"], where["t1"])
    if None in allowed:
        return
    # A new cluster numbers uploads from 1, and counts a restored model as the first.
    rescued = max((e["t1"] for e in history.of("recovered", rescued=True) if e["t0"] < where["t1"]), default=0)
    versions = [
        1 if upload["model_version"] and upload["t0"] < rescued else upload["model_version"] for upload in allowed
    ]
    if id not in _MOVED_MODELS:
        verdict.expect(
            promise,
            "a model is the last acknowledged upload or a later one",
            state["model"] in [upload["model"] for upload in allowed],
            id,
            where,
            state,
            allowed[-3:],
        )
    elif None not in versions:
        verdict.expect(
            promise,
            "a model's version follows its sensor through moves",
            state["model_version"] >= min(versions),
            id,
            where,
            state["model_version"],
            versions,
        )


def check(history: History, verdict: Verdict) -> None:
    check_writes(history, verdict)
    for event in history.of("registry"):
        check_listing(history, verdict, "P46", "a listing of the registry", event, event["listed"])
    for backup in history.of("backup"):
        check_listing(
            history, verdict, "P63", "a backup", backup, [(id, state["name"]) for id, state in backup["sensors"]]
        )
        verdict.expect(
            "P63",
            "a backup has the kinds and the gateways",
            set(city.KINDS) <= set(backup["kinds"])
            and set(city.GATEWAYS) == set(backup["gateways"]) - _RACED - set(fleet.GATEWAYS),
            backup["file"],
        )
        for id, state in backup["sensors"]:
            if id in _MODELS:
                check_model(history, verdict, "P63", id, state, {"t0": backup["t0"], "t1": backup["t1"]})
    for audit in history.of("audit"):
        check_audit(verdict, audit)
    check_recoveries(history, verdict)
    check_restores(history, verdict)


def check_writes(history: History, verdict: Verdict) -> None:
    last: dict[str, Event] = {}  # For each id, its last write if that was acknowledged.
    for e in history.of("write"):
        where = {key: e.get(key) for key in ("t0", "t1", "server", "method", "status", "error")}
        missing = refused_as_missing(e)  # checks/missing.py judges each of these.
        if e["status"] == 401:
            # A recovery replaces the token before its command ends, and only then do the writers get the new one.
            recoveries = history.of("recovered", replaced=e["token"])
            outdated = any(r["t0"] <= e["t1"] and e["t0"] <= r["t1"] + 1000 for r in recoveries)
            verdict.expect("P43", "only a token that a recovery has replaced gets a 401", outdated, where)
        if e["method"] == "POST":
            if e["status"] == 200:
                refused = [line for line in e["refused"].items() if line[0] not in missing]
                verdict.expect("P45", "a bulk load refuses no good row", not refused, where, refused[:3])
            for id in e["rows"]:
                last.pop(id, None)
            continue
        ((id, row),) = e["rows"].items()
        verdict.expect(
            "P43",
            "a good write gets no 4xx but 429",
            e["status"] in (401, 429) or missing or not 400 <= e["status"] < 500,
            id,
            where,
        )
        before = last.pop(id, None)
        if e["status"] != 200:
            continue
        last[id] = e
        if (
            before
            and not history.was_lost(before["t0"], e["t1"])
            and not any(
                before["t0"] < r["t1"] and r["t0"] < e["t1"] for r in history.of("restored") + history.of("recovered")
            )
        ):
            existed, old, new = before["rows"][id] is not None, before["reply"], e["reply"]
            if row and existed:
                verdict.expect(
                    "P44",
                    "a sensor's version rises with each change",
                    new["version"] > old["version"] or row == before["rows"][id],
                    id,
                    where,
                    old,
                    new,
                )
            if history.is_calm(before["t0"], e["t1"]):
                says = new["change"] != "created" if row else new["existed"]
                verdict.expect("P44", "`change` and `existed` tell the truth", says == existed, id, where, old, new)


def check_listing(
    history: History, verdict: Verdict, promise: str, what: str, event: Event, listed: Iterable[Sequence[str]]
) -> None:
    names, t0, t1 = collections.defaultdict(list), event["t0"], event["t1"]
    if any(f["name"] in ("shard loss", "restore") for f in history.faults_during(t0, t1)):
        return
    for id, name in listed:
        names[id].append(name)
    for id in city.EVERY:
        allowed = [row and row["name"] for row in history.sensors.possible(id, t0, t1)]
        verdict.expect(
            promise,
            what + " has each sensor that stayed, once and as it was",
            next(iter(names[id]), None) in allowed and len(names[id]) < 2,
            id,
            t0,
            t1,
            names[id],
            allowed,
        )


def check_audit(verdict: Verdict, audit: Event) -> None:
    searched: dict[str, list[str]] = collections.defaultdict(list)
    listed: dict[str, list[str]] = collections.defaultdict(list)
    for seen, pairs in (searched, audit["searched"]), (listed, audit["listed"] or ()):
        for id, name in pairs:
            seen[id].append(name)
    promise = "P4" if audit["when"] == "at the end" else "P64" if audit["when"] == "after a restore" else "P61"
    for id in city.EVERY:
        found = [audit["found"][id]["name"]] if id in audit["found"] else []
        verdict.expect(
            promise,
            "at rest, searches, look-ups and the registry's listing agree",
            found == searched[id] == listed[id],
            audit["when"],
            audit["t0"],
            id,
            found,
            searched[id],
            listed[id],
        )


def check_recoveries(history: History, verdict: Verdict) -> None:
    strict = Register(history.sensor_writes())
    for loss in history.of("loss", shard_sensors=0):
        for audit in [audit for audit in history.of("audit", when="after a recovery") if audit["t0"] > loss["t1"]][:1]:
            for id in history.written_during(loss):
                if None not in strict.possible(id, loss["t0"], audit["t1"]):
                    verdict.expect(
                        "P61", "a recovery may lose a late change, but not the sensor", id in audit["found"], id, loss
                    )


def check_restores(history: History, verdict: Verdict) -> None:
    audits = history.of("audit")
    for restore, after in zip(history.of("restored"), history.of("audit", when="after a restore")):
        saved = {id: fields(state) for id, state in history.of("backup", file=restore["file"])[0]["sensors"]}
        before = {} if restore["new_cluster"] else audits[audits.index(after) - 1]["found"]
        verdict.expect("P64", "answers are complete again after a restore", all(after["complete"]), restore["t0"])
        for id in city.EVERY:
            verdict.expect(
                "P64",
                "a restore adds all that is lacking, and replaces nothing",
                after["found"].get(id) == before.get(id, saved.get(id)),
                id,
                restore["t0"],
                after["found"].get(id),
                before.get(id),
                saved.get(id),
            )
    for loss, audit in zip(
        [e for e in history.of("loss") if e["shard_sensors"]], history.of("audit", when="before a restore")
    ):
        gone = [id for id in city.HOT + city.STILL if id not in audit["found"]]
        verdict.expect(
            "P62", "no more is gone than the lost shards held", len(gone) <= loss["shard_sensors"], len(gone), loss
        )
