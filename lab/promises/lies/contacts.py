"""Lies about contacts."""

from collections.abc import Callable
from typing import Any

import city
from events import Event, Row
from lies.catalog import FAR, Lie, first, lie
from lies.patient import Patient


def contacts(count: int, gap_ms: float, wanted: Callable[[Row], object] = lambda row: True, **how: Any) -> Lie:
    """Adds contacts, long after the run, to a sensor that never changes."""

    def plant(patient: Patient) -> None:
        id = first(id for id in city.HOT if wanted(patient.history.sensors.ever(id)[0]))
        patient.add_contacts(id, [FAR + i * gap_ms for i in range(count)], **how)

    return plant


lie("P3", "at most 30 contacts in any hour, of sensors that had 25")(contacts(31, 119_990))
lie("P32", "a sensor keeps to its own reads_per_hour")(contacts(7, 599_000, lambda row: row["reads_per_hour"] == 6))
lie("P163", "a sensor keeps to its reads_per_day")(contacts(3, 43_000_000, lambda row: row["reads_per_day"] == 2))
lie("P163", "its reads are spread evenly")(contacts(3, 230_000, lambda row: row["reads_per_day"] == 240))
lie("P33", "reads keep to their bucket")(contacts(4, 43_000))
lie("P35", "each probe has a higher seq than any contact before it")(contacts(2, 10_000, seq=2**53))
lie("P36", "only a registered, unpaused sensor in service is read, through its gateway")(
    contacts(1, 0, gateway="elsewhere")
)
lie("P76", "a gateway transmits no more than its reads_per_s")(contacts(city.GATEWAY_READS_PER_S + 1, 18))
lie("P77", "a sensor is not read again while its reading is fresh")(contacts(2, 4000))


@lie("P38", "no read for 260 s after a restore or a recovery")
def read_after_restore(patient: Patient) -> None:
    patient.add_contacts(city.HOT[1], [first(patient.history.of("restored", new_cluster=True))["t0"] + 259_000])


@lie("P141", "a new cluster reads no sensor until the old one is said to be stopped")
def read_before_the_confirmation(patient: Patient) -> None:
    patient.add_contacts(city.HOT[1], [first(patient.history.of("confirmation withheld"))["t1"] - 10])


@lie("P38", "no read for 260 s after the old cluster is said to be stopped")
def read_soon_after_the_confirmation(patient: Patient) -> None:
    patient.add_contacts(city.HOT[1], [first(patient.history.of("confirmation withheld"))["t1"] + 259_000])


@lie("P61", "it reads again within 15 s of the end of that rest")
def no_read_after_the_confirmation(patient: Patient) -> None:
    said = first(patient.history.of("confirmation withheld"))["t1"]
    patient.contacts = [contact for contact in patient.contacts if contact.time < said]


@lie("P36", "a paused gateway's sensors are not read")
def read_through_paused_gateway(patient: Patient) -> None:
    pause = first(
        f for f in patient.history.of("fault", name="paused gateway") if patient.history.is_calm(f["t0"], f["t1"])
    )
    patient.add_contacts(city.HOT[1], [pause["t0"] + 5100], gateway=pause["gateway"])


@lie("P78", "contacts do not double while a dead server is replaced")
def recovery_storm(patient: Patient) -> None:
    fault = first(patient.history.of("fault", name="stay dead"))
    patient.add_contacts(city.HOT[1], [fault["t0"] - 1])
    for id in city.STILL + city.BULK:
        patient.add_contacts(id, [fault["t0"] + 1000, fault["t0"] + 9000])


@lie("P39", "a sensor in demand is read again within 700 s outside faults")
def starve(patient: Patient) -> None:
    start = patient.history.of("run")[0]["t0"]
    patient.add_contacts(
        first(
            id
            for id in city.HOT
            if (row := patient.history.sensors.ever(id)[0])["reads_per_hour"] == 30
            and row["kind"] == city.KINDS[0]
            and not row["reads_per_day"]
        ),
        [start - 700_000],
    )


@lie("P40", "a listed reading is in the contact log", "a list that says `complete` has every contact")
def mislist(patient: Patient) -> None:
    def fits(event: Event) -> object:
        entries = event["reply"]["contacts"]
        return event["reply"]["complete"] and len(entries) > 1 and entries[0]["result"] == "reading"

    patient.event("contacts", fits, status=200)["reply"]["contacts"][0]["seq"] += 1000


@lie("P162", *(f"sensors that are only looked at are {how} no more than their twins" for how in ("read", "read again")))
def read_for_a_look(patient: Patient) -> None:
    start = patient.history.of("run")[0]["t0"]
    for id in city.LOOKED_AT:
        patient.add_contacts(id, [start - 150_000, start])


@lie("P162", "none is read for a purpose that takes demand")
def renew_for_a_look(patient: Patient) -> None:
    patient.event("looked-at contacts", lambda e: e["contacts"])["contacts"][0]["purpose"] = "renew"


@lie("P164", "a sleeper whose gateway reports no wake-up is never read")
def read_a_sleeper(patient: Patient) -> None:
    def sleeps(id: str) -> bool:
        return all(row and row["reach"] == "on-wake" for row in patient.history.sensors.possible(id, FAR, FAR))

    patient.add_contacts(first(filter(sleeps, city.ROAMING)), [FAR])
