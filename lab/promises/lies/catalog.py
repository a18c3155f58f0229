"""The list of lies, and what several of them share."""

from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from checks.verdict import Check
from events import Event, Json, Row
from lies.patient import NoMaterial, Patient

FAR = 2 * 10**12  # A time long after the run.
Lie = Callable[[Patient], object]
Planter = TypeVar("Planter", bound=Lie)
T = TypeVar("T")
LIES: dict[Check, Lie] = {}


def lie(promise: str, *checks: str) -> Callable[[Planter], Planter]:
    def register(plant: Planter) -> Planter:
        LIES.update({(promise, check): plant for check in checks})
        return plant

    return register


def simple(
    promise: str,
    check: str,
    op: str,
    change: Json,
    fits: Callable[[Patient, Event], object] = lambda patient, event: True,
    **having: Any,
) -> None:
    """A lie that changes some fields of one event."""
    LIES[promise, check] = lambda patient: patient.event(op, lambda event: fits(patient, event), **having).update(
        change
    )


def first(things: Iterable[T]) -> T:
    for thing in things:
        return thing
    raise NoMaterial


def is_verified(row: Row) -> bool:
    return row["label"] == "verified-match" and "reading" in row


def is_predicted(row: Row) -> bool:
    return row["label"] == "predicted-match" and "reading" in row


def calm(patient: Patient, event: Event) -> bool:
    return patient.history.is_calm(event["t0"] - 2000, event["t1"] + 2000)
