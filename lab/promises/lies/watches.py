"""Lies about watches."""

import copy
from typing import Any

import city
from checks.history import ISOLATING, History
from checks.search import rows_of
from events import Event, Json, Row
from lies.catalog import calm, lie
from lies.patient import Patient


def is_cut_off(history: History, watch: Event) -> bool:
    """Whether its server was cut off for some seconds while it was open."""
    return any(
        f["name"] in ISOLATING
        and f["servers"] == [watch["server"]]
        and watch["t0"] < f["t0"] < min(watch["t1"], f["t1"]) - 5000
        and history.is_up(watch["server"], f["t0"], f["t1"])
        for f in history.faults
    )


def calm_watch(patient: Patient) -> list[Json]:
    """The events of a watch that has a status, and a reading of a sensor that never changes."""

    def fits(watch: Event) -> object:
        events = watch["events"]
        return (
            watch["server"]
            and "key_name" not in watch
            and calm(patient, watch)
            and statuses(events)
            and read_rows(events)
        )

    return patient.event("watch", fits)["events"]


def statuses(events: list[Json]) -> list[Json]:
    return [event for event in events if event["event"] == "status"]


def read_rows(events: list[Json]) -> list[Row]:
    """Rows of the snapshot that have a reading, and that no change replaces."""
    changed = {row["id"] for event in events if event["event"] == "change" for row in rows_of(event)}
    return [
        row for row in events[0].get("candidates", ()) if row["id"] in city.UNCHANGED - changed and "reading" in row
    ]


def add_change(events: list[Json], **members: Any) -> None:
    events.insert(1, {"event": "change", "at": events[0]["at"], "candidates": [], "left": [], **members})


@lie("P97", "a watch verifies nothing")
def verify(patient: Patient) -> None:
    read_rows(calm_watch(patient))[0]["label"] = "verified-match"


@lie("P98", "a complete snapshot has exactly the sensors in scope")
@lie("P99", "at a complete status the rows are exactly the sensors in scope", "a complete status counts the rows")
@lie("P100", "a watch is at most 1 s behind the registry outside faults")
def leave_out(patient: Patient) -> None:
    events = calm_watch(patient)
    events[0]["candidates"].remove(read_rows(events)[0])


@lie("P98", "a watch has one snapshot, before any change")
def start_again(patient: Patient) -> None:
    events = calm_watch(patient)
    events.insert(0, events[0])


@lie("P99", "a complete status covers every reading shown 2 s before")
@lie("P102", "seq never falls within a watch")
def go_back(patient: Patient) -> None:
    events = calm_watch(patient)
    row = copy.deepcopy(read_rows(events)[0])
    row["reading"]["seq"] -= 1
    add_change(events, candidates=[row])


@lie("P99", "a running server is never silent for 6 s")
def fall_silent(patient: Patient) -> None:
    del calm_watch(patient)[1:]


@lie("P103", "the Java client says that it is blind after 6 s of silence")
def hide_silence(patient: Patient) -> None:
    del patient.event("watch", lambda watch: watch["events"] and watch["events"][0].get("complete"), server=None)[
        "events"
    ][1:]


@lie("P100", "a watch is complete outside faults")
def go_blind(patient: Patient) -> None:
    statuses(calm_watch(patient))[0]["complete"] = False


@lie("P101", "no sensor that stayed in scope is said to have left")
def send_away(patient: Patient) -> None:
    events = calm_watch(patient)
    add_change(events, left=[read_rows(events)[0]["id"]])


@lie("P101", "a server that is cut off says so within 2 s")
def overlook_a_cut(patient: Patient) -> None:
    for status in statuses(patient.event("watch", lambda watch: is_cut_off(patient.history, watch))["events"]):
        status["complete"] = True


@lie("P104", "revoking a key ends its watches within 5 s")
def outlive_the_key(patient: Patient) -> None:
    def fits(watch: Event) -> object:
        return "key_name" in watch and watch["events"] and patient.history.is_calm(watch["t0"], watch["t1"] + 6000)

    patient.event("watch", fits)["events"][-1]["at"] += 7000
