"""Lies about the registry."""

from collections.abc import Collection

import city
from checks.register import Version
from events import Event, Row
from lies.catalog import calm, lie, simple
from lies.patient import Patient


def lookup(patient: Patient, ids: Collection[str]) -> tuple[dict[str, Row], str]:
    """A sensor of these that a look-up found, and whose model is known if it has one."""

    def wanted(event: Event) -> list[str]:
        return [
            id
            for id in event["found"] or ()
            if id in ids
            and (
                id not in city.MODELS
                or all(m and m["model_version"] for m in patient.history.models.possible(id, event["t0"], event["t1"]))
            )
        ]

    event = patient.event("lookup", wanted)
    return event["found"], wanted(event)[0]


@lie("P4", "a look-up shows the last acknowledged write or a later one")
def undo_a_write(patient: Patient) -> None:
    def replaced(event: Event) -> list[Version]:
        return [
            v
            for id in event["ids"]
            for v in patient.history.sensors.versions.get(id, ())
            if v.value
            and v.end < event["t0"]
            and id in city.CHURN
            and v.value not in patient.history.sensors.possible(id, event["t0"], event["t1"])
        ]

    event = patient.event("lookup", lambda event: event["found"] and replaced(event))
    event["found"][replaced(event)[0].id] = {**replaced(event)[0].value, "reading": None}


@lie("P43", "a write that got no 200 never undoes a later one")
def let_an_abandoned_write_win(patient: Patient) -> None:
    t0 = patient.history.of("heal")[0]["t0"]
    id, row = city.STILL[0], patient.history.sensors.ever(city.STILL[0])[0]
    for delay_ms, status, value in (0, 0, None), (10, 200, row):
        patient.events.append(
            {"op": "write", "rows": {id: value}, "status": status, "t0": t0 + delay_ms, "t1": t0 + delay_ms + 5}
        )
    patient.event("lookup").update(ids=[id], found={}, t0=t0 + 20, t1=t0 + 30)


@lie("P44", "fields that are left out keep their values")
def lose_a_field(patient: Patient) -> None:
    def written(event: Event) -> list[str]:
        return [id for id, state in (event["found"] or {}).items() if state["name"] in names]

    names = {name for name, (write, _) in patient.history.writes_by_name.items() if write["partial"]}
    event = patient.event("lookup", written)
    event["found"][written(event)[0]]["attributes"] = {}


@lie("P42", "a model is the last acknowledged upload or a later one")
def lose_a_model(patient: Patient) -> None:
    found, id = lookup(patient, set(city.MODELS) - set(city.MOVED_MODELS))
    found[id]["model"] = ""


@lie("P42", "a model's version follows its sensor through moves")
def leave_a_model_behind(patient: Patient) -> None:
    found, id = lookup(patient, city.MOVED_MODELS)
    found[id]["model_version"] = 0


@lie("P44", "a sensor's version rises with each change", "`change` and `existed` tell the truth")
def misreport_writes(patient: Patient) -> None:
    for i, event in enumerate(patient.events):
        if event["op"] == "write" and "version" in (event.get("reply") or ()):
            patient.events[i] = {**event, "reply": {"version": 1, "change": "created"}}


@lie("P63", "a backup has each sensor that stayed, once and as it was", "a backup has the kinds and the gateways")
def thin_backup(patient: Patient) -> None:
    backup = patient.event("backup")
    backup.update(sensors=[pair for pair in backup["sensors"] if pair[0] != city.STILL[0]], gateways=[])


@lie(
    "P63",
    "a model is the last acknowledged upload or a later one",
    "a model's version follows its sensor through moves",
)
def backup_without_models(patient: Patient) -> None:
    for _, state in patient.event("backup")["sensors"]:
        state.update(model="", model_version=0)


@lie("P64", "a restore adds all that is lacking, and replaces nothing", "answers are complete again after a restore")
def thin_restore(patient: Patient) -> None:
    audit = patient.event("audit", when="after a restore")
    audit["complete"] = [False]
    del audit["found"][city.STILL[0]]


AGREE = "at rest, searches, look-ups and the registry's listing agree"
simple("P4", AGREE, "audit", {"searched": []}, when="at the end")
simple("P61", AGREE, "audit", {"listed": []}, when="after a recovery")
simple("P64", AGREE, "audit", {"searched": []}, when="after a restore")
simple("P61", "a recovery may lose a late change, but not the sensor", "audit", {"found": {}}, when="after a recovery")
simple("P62", "no more is gone than the lost shards held", "audit", {"found": {}}, when="before a restore")
simple(
    "P46", "a listing of the registry has each sensor that stayed, once and as it was", "registry", {"listed": []}, calm
)
simple("P45", "a bulk load refuses no good row", "write", {"refused": {"s7999": ""}}, method="POST", status=200)
simple("P43", "a good write gets no 4xx but 429", "write", {"status": 409}, method="PUT", status=200)


@lie("P43", "only a token that a recovery has replaced gets a 401")
def refuse_the_token_in_force(patient: Patient) -> None:
    """In the last recovery, if there was one."""
    write = {**patient.history.of("write", status=200)[-1], "status": 401}
    for recovery in patient.history.of("recovered")[-1:]:
        write.update(t0=recovery["t1"] - 20, t1=recovery["t1"] - 10)
    patient.events.append(write)
