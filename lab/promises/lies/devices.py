"""Lies about the devices behind the reference gateway."""

import fleet
from checks.devices import certainty
from events import Row
from lies.catalog import FAR, first, lie
from lies.patient import Patient


def add_requests(patient: Patient, device: str, times: list[float]) -> None:
    patient.events += [{"op": "device", "device": device, "value": 0, "t0": time} for time in times]


def shown(patient: Patient, id: str, label: str) -> Row:
    look = patient.event("look", lambda look: look["rows"].get(id, {}).get("label") == label)
    return look["rows"][id]


@lie("P89", "no stored, cached or doubtful reply verifies")
def trust_a_cache(patient: Patient) -> None:
    shown(patient, "cached-0", "unchecked")["label"] = "verified-match"


@lie("P89", "a verified value is one that its device has just given")
def verify_the_reply_before(patient: Patient) -> None:
    shown(patient, "fresh-0", "verified-match")["reading"]["value"] -= 1


@lie("P89", "a device is asked once for each probe")
def retry(patient: Patient) -> None:
    listed = patient.event("probes", lambda listed: listed["count"])
    add_requests(patient, listed["id"], [e["t0"] + 1 for e in patient.history.of("device", device=listed["id"])])


@lie("P106", "at most 30 contacts in any hour, of devices that had 25")
def grant_a_share_twice(patient: Patient) -> None:
    add_requests(patient, "shared-0", [FAR + n * 119_990 for n in range(31)])


@lie("P91", "sure sensors are read under half as often as doubtful ones")
def poll(patient: Patient) -> None:
    """Reads each sure sensor as often as its budget allows."""
    looks = patient.history.of("look", kind=fleet.PLANNED_KIND)
    for id in fleet.PLANNED:
        due = first(looks)["t1"] - 240_000  # It has three reads saved up.
        for look in looks:
            if look["t1"] >= due and certainty(look["rows"].get(id, {}).get("probability")) == "sure":
                add_requests(patient, id, [look["t1"] + 1])
                due += 120_000
