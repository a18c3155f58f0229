"""Lies about races."""

from checks.races import arrived_first, is_judged
from events import Event
from lies.catalog import calm, simple
from lies.patient import Patient


def judged(patient: Patient, event: Event) -> bool:
    return is_judged(patient.history, event)


simple("P44", "changes to one sensor at once keep each other's fields", "race", {"found": None}, judged)
simple(
    "P114",
    "at most one of several writes to one version succeeds",
    "conditional",
    {"statuses": {"a": 200, "b": 200}},
    judged,
)
simple("P114", "one of them does, outside faults", "conditional", {"statuses": {"a": 412, "b": 412}}, calm)
simple("P92", "a held write is refused", "held", {"status": 200})
simple("P92", "the write with the later ticket stays", "held", {"found": 0}, judged)
simple("P43", "a gateway, kind or setting is as last acknowledged", "map", {"found": 1}, judged)
simple("P4", "no sensor outlives its kind or gateway, or goes with it", "deletion", {"found": [200, 404]}, judged)
simple("P46", "an export has each sensor that stayed, once and as it was", "export", {"listed": []})
simple("P49", "an export imports back, and changes nothing", "import", {"changed": ["s1"]})
simple("P80", "every search goes by a change to a kind at once", "shortened", {"labels": ["predicted-match"]}, judged)
simple(
    "P79",
    "a write is not undone by one that arrived before it",
    "overtaken",
    {"found": ""},
    lambda patient, e: judged(patient, e) and arrived_first(patient.history, e),
)
