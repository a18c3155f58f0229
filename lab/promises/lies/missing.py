"""Lies about requests for the sensors of a lost shard."""

import city
from checks.missing import SAYS_MISSING
from events import Event
from lies.catalog import first, lie
from lies.patient import Patient


def write_before_restore(patient: Patient, lost: bool) -> Event:
    """Adds a write of a sensor that never changed, just before the audit."""
    audit = first(patient.history.of("audit", when="before a restore"))
    id = first(id for id in city.STILL if (id not in audit["found"]) == lost)
    write = {**first(patient.history.of("write", method="PUT", status=200))}
    write.update(rows={id: patient.history.sensors.ever(id)[0]}, t0=audit["t0"] - 20, t1=audit["t0"] - 10)
    patient.events.append(write)
    return write


@lie("P62", "only a sensor that is gone is refused as missing")
def refuse_a_survivor(patient: Patient) -> None:
    write_before_restore(patient, lost=False).update(status=409, error=SAYS_MISSING)


@lie("P62", "no write takes a lost sensor for an unknown one")
def register_with_defaults(patient: Patient) -> None:
    write_before_restore(patient, lost=True).update(reply={"change": "created", "version": 1})


@lie("P62", "no look-up calls a lost sensor unknown")
def deny_a_lost_sensor(patient: Patient) -> None:
    t0 = first(patient.history.of("audit", when="before a restore"))["t0"]
    lookup = patient.event("lookup", lambda e: not patient.history.is_before_restore(e["t0"], e["t1"]))
    lookup.update(ids=city.STILL[:1], found={}, complete=True, t0=t0, t1=t0 + 10)
