"""Lies about the feed of readings."""

from lies.catalog import calm, is_verified, lie
from lies.patient import Patient


@lie("P180", "a sensor's numbers rise in the feed")
def repeat(patient: Patient) -> None:
    page = patient.event("feed", lambda page: any(line[1] for line in page["lines"]))
    page["lines"] = page["lines"] * 2


@lie("P180", "the feed has every reading that was shown")
def miss(patient: Patient) -> None:
    patient.row(is_verified)[2]["reading"].update(seq=10**17, taken_at="2099-01-01T00:00:00Z")


@lie("P181", "only a recovery or a restore causes a gap")
def early_gap(patient: Patient) -> None:
    patient.event("feed").update(status=410, t1=0)


@lie("P181", "the feed is served outside faults")
def refuse(patient: Patient) -> None:
    patient.event("feed", lambda page: calm(patient, page), status=200)["status"] = 503
