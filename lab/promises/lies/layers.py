"""Lies about OGC layers."""

import city
from events import Event, Json, Page
from lies.catalog import calm, lie
from lies.patient import Patient


def page_of(patient: Patient) -> Page:
    """The only page of a layer outside faults. It has a sensor that never changes."""

    def fits(event: Event) -> object:
        page = event["pages"][0]
        return len(event["pages"]) == 1 and page["answer"] and calm(patient, page) and unchanged(page)

    return patient.event("layer", fits)["pages"][0]


def unchanged(page: Page) -> list[Json]:
    return [feature for feature in page["answer"]["features"] if feature["id"] in city.UNCHANGED]


@lie("P93", "no page of a layer gets a 400 or a 500", "a layer is served outside faults")
def fail(patient: Patient) -> None:
    page_of(patient).update(status=500, answer=None)


@lie("P93", "a layer has no sensor twice")
def repeat(patient: Patient) -> None:
    page_of(patient)["answer"]["features"] *= 2


@lie("P93", "a layer has nothing out of scope", "a layer has every sensor, unless a page is refused")
def swap(patient: Patient) -> None:
    unchanged(page_of(patient))[0]["id"] = "s7999"


@lie("P93", "a feature has no label or verification", "a feature's last value is in the contact log")
def embellish(patient: Patient) -> None:
    unchanged(page_of(patient))[0]["properties"].update(label="verified-match", last_value=-5)
