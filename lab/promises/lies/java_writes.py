"""Lies about the Java client's writes."""

from lies.catalog import FAR, lie, simple
from lies.patient import Patient

simple("P75", "a write by the Java client ends in time", "java write", {"t1": FAR})
simple("P86", "a saved write is never reported as refused", "java write", {"outcome": "CONFLICT"}, outcome="saved")


@lie("P86", "a write is never under way on two servers", "every try of a write carries the same ticket")
def hedge(patient: Patient) -> None:
    slow = patient.event("java try", lambda event: event["t1"] - event["t0"] > 3500)
    patient.events.append({**slow, "t0": slow["t0"] + 3000, "ticket": "another"})


@lie("P86", "a write that was given up is not sent again")
def carry_on(patient: Patient) -> None:
    write = patient.event("java write", outcome="given up")
    late = write["t1"] + 300
    patient.events.append({**patient.event("java try"), "name": write["name"], "t0": late, "t1": late})
