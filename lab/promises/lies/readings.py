"""Lies about readings."""

import copy
from typing import Any

from lies.catalog import is_verified, lie
from lies.patient import Patient


@lie("P5", "no request sees a seq lower than one that any reply had shown")
def seq_goes_back(patient: Patient, **how: Any) -> None:
    _, page, row = patient.row(lambda row: "reading" in row, **how)
    later = copy.deepcopy(patient.reads[0])
    later["pages"][0].update(t0=page["t1"] + 1, t1=page["t1"] + 2)
    next(other for other in later["pages"][0]["answer"]["candidates"] if other["id"] == row["id"])["reading"][
        "seq"
    ] -= 1
    patient.reads.append(later)


lie("P74", "seq never falls in a Java session, in order of delivery")(lambda patient: seq_goes_back(patient, java=True))
lie("P22", "a reading is in the contact log")(lambda patient: patient.row(is_verified)[2]["reading"].update(value=-5))
lie("P22", "taken_at is not later than the reading")(
    lambda patient: patient.row(is_verified)[2]["reading"].update(taken_at="2099-01-01T00:00:00Z")
)
lie("P22", "a reading does not follow a move of over 10 m")(
    lambda patient: patient.row(lambda row: is_verified(row) and "lat" in row)[2].update(lat=51.0)
)
