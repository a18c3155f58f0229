"""Holds the requests that reached the LwM2M devices to their budgets, their wake-ups and the answers."""

import fleet
from checks.contacts import READ_GAP_MS, check_bucket, check_day
from checks.history import History
from checks.record import Contact
from checks.verdict import Verdict

VALUE = 11.5
FRESH_MS = 5000
AWAKE_MS = 10_000
LOGGING_MS = 1000  # A device logs a wake-up when it has the gateway's reply, which a request may overtake.
SOON_MS = 2000  # The searches for sleepers may wait 2,500 ms.


def check(history: History, verdict: Verdict) -> None:
    looks = history.of("look", kind=fleet.CELLULAR_KIND)
    for id in fleet.LISTENERS + fleet.SLEEPERS if looks else ():
        check_device(history, verdict, id)
    for look in looks:
        if "where.reach" in look["query"] and history.is_calm(look["t0"], look["t1"]):
            verdict.expect("P164", "no search waits for a sleeper", look["t1"] - look["t0"] < SOON_MS, look)
        for id, row in look["rows"].items():
            if row.get("label") == "verified-match":
                contacts = history.of("radio", id=id, did="contacted")
                fresh = any(look["t0"] - FRESH_MS < contact["t0"] < look["t1"] for contact in contacts)
                real = fresh and row["reading"]["value"] == VALUE
                verdict.expect("P165", "a verified device has just been asked", real, id, look["t0"], row)


def check_device(history: History, verdict: Verdict, id: str) -> None:
    times = [int(e["t0"]) for e in history.of("radio", id=id, did="contacted")]
    verdict.expect("P165", "each device that apps ask for is read", times, id)
    contacts = [Contact(time, "", id, "", 0, None) for time in times]
    check_bucket(verdict, "P165", "the requests that reach a device keep to its bucket", contacts, READ_GAP_MS)
    if times and id in fleet.DAILY_LIMITS:
        check_day(history, verdict, id, fleet.DAILY_LIMITS[id], times)
    wakes = [e["t0"] for e in history.of("radio", id=id) if e["did"] != "contacted"]
    for time in times if id in fleet.SLEEPERS else ():
        awake = any(wake - LOGGING_MS <= time <= wake + AWAKE_MS for wake in wakes)
        verdict.expect("P164", "a sleeper is asked only while it is awake", awake, id, time)
