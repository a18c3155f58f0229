"""Lies about the feed of readings."""

import city
import fleet
from checks.feed import has_second_reader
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


@lie("P180", "a line's reading is in the contact log")
def invent(patient: Patient) -> None:
    patient.event("feed", status=200)["lines"].append([city.HOT[0], 10**17, 1.0, "2099-01-01T00:00:00Z"])


@lie("P180", "the feed has every acknowledged push")
def drop_a_push(patient: Patient) -> None:
    push = patient.event("push", lambda push: calm(patient, push), via="http", status=200)
    push["readings"].append([fleet.PUSHED[0], -1, push["t0"]])  # It is lower than all, as a late one is.


@lie("P181", "a reader that starts at the end meets no gap", "it gets every line that the first reader got")
def lose_a_file(patient: Patient) -> None:
    page = patient.event("feed again", lambda page: has_second_reader(patient.history) and page["lines"])
    page.update(status=410, lines=[])
