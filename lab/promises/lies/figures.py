"""Lies about estimates and the figures of `usage`."""

from checks.figures import is_beside_a_silent_server
from lies.catalog import FAR, simple

SURE = {"t0": FAR, "t1": FAR, "reply": {"doubt": None}}
simple("P31", "an estimate doubts old evidence, or none", "estimate", SURE, status=200)
simple(
    "P152",
    "usage is not complete while a server is silent",
    "usage",
    {"complete": True},
    lambda patient, e: is_beside_a_silent_server(patient.history, e),
    complete=False,
)
simple(
    "P152",
    "until the first fault, usage counts the real contacts",
    "usage",
    {"contacts": 10**7},
    lambda patient, e: not patient.history.faults_during(0, e["t1"]),
    complete=True,
)
