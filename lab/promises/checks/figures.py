"""Holds estimates and the figures of `usage` to the field's contact log."""

import bisect

import city
from checks.history import History, in_force
from checks.register import FOREVER
from checks.rows import DATING_MS
from checks.verdict import Verdict
from events import Event

COUNTING_MS = 15_000  # A contact is counted at some time between its charge and its outcome.


def check(history: History, verdict: Verdict) -> None:
    for e in history.of("estimate", status=200):
        last = history.last_evidence(e["id"], e["t1"])
        age_ms = e["t0"] - last.time if last else FOREVER
        if age_ms > city.MAX_AGE_S[history.sensors.ever(e["id"])[0]["kind"]] * 1000 + DATING_MS:
            verdict.expect("P31", "an estimate doubts old evidence, or none", e["reply"]["doubt"], e, last)
    times = sorted(c.time for contacts in history.contacts.values() for c in contacts)
    probes = sorted(c.time for cs in history.contacts.values() for c in cs if not c.outcome.startswith("report"))
    for e in history.of("usage", status=200):
        if is_beside_a_silent_server(history, e):
            verdict.expect("P152", "usage is not complete while a server is silent", not e["complete"], e)
        elif not history.faults_during(0, e["t1"]) and e["complete"]:
            least, most = bisect.bisect(probes, e["t0"] - COUNTING_MS), bisect.bisect(times, e["t1"] + COUNTING_MS)
            right = least <= e["contacts"] <= most
            verdict.expect("P152", "until the first fault, usage counts the real contacts", right, e, least, most)


def is_beside_a_silent_server(history: History, e: Event) -> bool:
    return any(
        fault["name"] in ("kill", "pause", "stay dead", "cut off", "cut from servers")
        and in_force(fault)[0] + 2000 < e["t0"]
        and e["t1"] < in_force(fault)[1]
        for fault in history.faults
    )
