"""Lies about pushed readings."""

import fleet
from checks.pushes import KEPT, RELAY_MS
from events import Event, Row
from lies.catalog import Lie, calm, first, lie, simple
from lies.patient import Patient

simple("P108", "a push succeeds outside faults", "push", {"status": 503}, calm, via="http", status=200)
simple("P110", "only a key for its own gateway pushes for a sensor", "forbidden push", {"status": 200, "refused": []})


def pushed_row(patient: Patient) -> Row:
    id = fleet.PUSHED[0]
    return patient.event("look", lambda look: "reading" in look["rows"].get(id, {}))["rows"][id]


@lie("P109", "a push never verifies")
def verify(patient: Patient) -> None:
    pushed_row(patient)["label"] = "verified-match"


@lie("P109", "a reading was pushed, and looks no younger than it is")
def date_too_late(patient: Patient) -> None:
    pushed_row(patient)["reading"]["taken_at"] = "2099-01-01T00:00:00Z"


@lie("P109", "seq never falls, and rises with each new reading")
def number_too_high(patient: Patient) -> None:
    pushed_row(patient)["reading"]["seq"] += 10**9


def lose(via: str) -> Lie:
    """Adds a later reading, which no search shows."""

    def plant(patient: Patient) -> None:
        def fits(push: Event) -> bool:
            return patient.history.is_calm(push["t0"], push["t1"] + RELAY_MS + 5000)

        push = first(filter(fits, patient.history.of("push", via=via, status=200)))
        patient.events.append({**push, "readings": [[id, 10**6, taken] for id, _, taken in push["readings"]]})

    return plant


for via, check in KEPT.items():
    lie(*check)(lose(via))
