"""Lies about the LwM2M devices."""

import fleet
from events import Event
from lies.catalog import FAR, calm, first, lie
from lies.patient import Patient


@lie("P164", "a sleeper is asked only while it is awake")
@lie("P165", "the requests that reach a device keep to its bucket")
def retransmit(patient: Patient) -> None:
    request = first(patient.history.of("radio", id=fleet.SLEEPERS[-1], did="contacted"))
    patient.events += [{**request, "t0": FAR + 2000 * n} for n in range(4)]


@lie("P164", "no search waits for a sleeper")
def wait(patient: Patient) -> None:
    look = patient.event("look", lambda look: "where.reach" in look["query"] and calm(patient, look))
    look["t0"] = look["t1"] - 2001


@lie("P165", "a verified device has just been asked", "each device that apps ask for is read")
def never_ask(patient: Patient) -> None:
    def is_request(event: Event) -> bool:
        return event["op"] == "radio" and event["did"] == "contacted"

    first(filter(is_request, patient.events))
    patient.events = [event for event in patient.events if not is_request(event)]
