"""Lies about the silence of sensors that have a heartbeat."""

import fleet
from checks.heartbeats import must_count
from lies.catalog import lie, simple
from lies.patient import Patient

OVERDUE = "tardy-0"

simple("P166", "silence counts only if covered, and not overdue", "silence", {"silence": "counts"}, id="unnamed-0")
simple(
    "P166",
    "it then does count, outside faults",
    "silence",
    {"silence": "awaits-push"},
    lambda patient, e: must_count(patient.history, e["id"], e),
    silence="counts",
)


def relabel(patient: Patient, label: str, own_limit: bool) -> None:
    """Labels a sensor whose heartbeat is overdue."""
    pushes = patient.history.of("heartbeat", id=OVERDUE)
    look = patient.event(
        "look",
        lambda look: OVERDUE in look["rows"]
        and ("max_age_s" in look["query"]) == own_limit
        and not any(look["t0"] - 40_000 < push["t0"] < look["t1"] for push in pushes),
        kind=fleet.BEATING_KIND,
    )
    look["rows"][OVERDUE]["label"] = label


lie("P166", "silence never verifies")(lambda patient: relabel(patient, "verified-match", False))
lie("P166", "a search's own max_age_s holds all the same")(lambda patient: relabel(patient, "predicted-match", True))
lie("P166", "past the kind's max_age_s, only such a silence labels")(
    lambda patient: relabel(patient, "predicted-match", False)
)
