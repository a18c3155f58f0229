"""Holds the field's contact log to the budgets, and the servers' lists of contacts to that log."""

import bisect
import collections
import math

import city
from checks.history import History
from checks.record import Contact
from checks.register import FOREVER
from checks.verdict import Verdict

HOUR_MS = 3_600_000
READ_GAP_MS, SAVED_UP = 130_000, 3
IN_FLIGHT_MS = 5000  # A probe that was charged before a change may leave after it.
SLACK_MS = 50
STARVED_MS = 700_000
PURPOSES_OF_DEMAND = "ahead", "query", "verify", "renew", "audit"
DAY_MS = 24 * HOUR_MS
EARNING_DAY_MS = 87_620_000  # A daily limit is earned over this time.


def check(history: History, verdict: Verdict) -> None:
    for id, contacts in history.contacts.items():
        check_hour(history, verdict, id, contacts)
        check_bucket(verdict, "P33", "reads keep to their bucket", contacts, READ_GAP_MS)
        check_probes(history, verdict, id, contacts)
        if limit := city.daily_limit(id):
            check_day(history, verdict, id, limit, [contact.time for contact in contacts])
    everything = sorted(c for contacts in history.contacts.values() for c in contacts)
    check_rests(history, verdict, everything)
    check_withheld_confirmation(history, verdict, everything)
    check_rates(history, verdict, everything)
    check_starving(history, verdict)
    check_lists(history, verdict)
    check_looking(history, verdict)


def check_hour(history: History, verdict: Verdict, id: str, contacts: list[Contact]) -> None:
    """A contact is a case only if the budget is nearly spent."""
    for i, last in enumerate(contacts):
        in_the_hour = i + 1 - bisect.bisect_right(contacts, (last.time - HOUR_MS + 1,))
        if in_the_hour >= 25:
            verdict.expect(
                "P3", "at most 30 contacts in any hour, of sensors that had 25", in_the_hour <= 30, last, in_the_hour
            )
        for budget in {row["reads_per_hour"] for row in history.sensors.possible(id, last.time, last.time) if row} - {
            30
        }:
            if i >= budget:
                first = contacts[i - budget]
                rows = history.sensors.possible(id, first.time - IN_FLIGHT_MS, last.time)
                if all(row["reads_per_hour"] <= budget for row in rows if row):
                    verdict.expect(
                        "P32",
                        "a sensor keeps to its own reads_per_hour",
                        last.time - first.time >= HOUR_MS,
                        budget,
                        contacts[i - budget : i + 1],
                    )
            elif (
                i == budget - 1 and history.end - last.time > 2 * READ_GAP_MS
            ):  # Its budget is spent, and it was left alone.
                verdict.expect("P32", "a sensor keeps to its own reads_per_hour", True)


def check_day(history: History, verdict: Verdict, id: str, limit: int, times: list[int]) -> None:
    """A run is far shorter than a day, so only the even spread shows whether a high limit would hold."""
    gap_ms, full_at = EARNING_DAY_MS / limit, 0.0
    if history.end - times[0] < DAY_MS:
        verdict.expect("P163", "a sensor keeps to its reads_per_day", len(times) <= limit, id, limit, times)
    for time in times:
        if full_at:
            spread = full_at - time <= (SAVED_UP - 1) * READ_GAP_MS + SLACK_MS
            verdict.expect("P163", "its reads are spread evenly", spread, id, limit, times)
        full_at = max(full_at, time) + gap_ms * 0.999


def check_looking(history: History, verdict: Verdict) -> None:
    """The planner reads every sensor once to learn it, so the twins show what is usual.

    Demand would read these at once, and again within their short `max_age_s`. Chance gets four standard deviations.
    One kind may notice a storm that the other misses, so from then on only the reads' purposes can tell.
    """
    for e in history.of("looked-at contacts"):
        wanted = [contact for contact in e["contacts"] if contact["purpose"] in PURPOSES_OF_DEMAND]
        verdict.expect("P162", "none is read for a purpose that takes demand", not wanted, e["id"], wanted)
    until = min((storm["t0"] for storm in history.of("fault", name="storm")), default=FOREVER)
    looked_at, ignored = (
        [[c for c in history.contacts.get(id, ()) if c.time < until] for id in ids]
        for ids in (city.LOOKED_AT, city.IGNORED)
    )
    for check, count in ("read", len), (
        "read again",
        lambda contacts: sum(c.outcome == "reading" for c in contacts[:-1]),
    ):
        ours, usual = (sum(map(count, group)) for group in (looked_at, ignored))
        alike = ours - usual <= 4 * math.sqrt(ours + usual)
        verdict.expect(
            "P162", f"sensors that are only looked at are {check} no more than their twins", alike, ours, usual
        )


def check_bucket(verdict: Verdict, promise: str, name: str, contacts: list[Contact], gap_ms: float) -> None:
    full_at = 0.0  # When the bucket would be full again.
    for i, contact in enumerate(contacts):
        if i >= SAVED_UP - 1:
            verdict.expect(
                promise,
                name,
                full_at - contact.time <= (SAVED_UP - 1) * gap_ms + SLACK_MS,
                contacts[max(0, i - 6) : i + 1],
            )
        full_at = max(full_at, contact.time) + gap_ms * 0.999


def check_probes(history: History, verdict: Verdict, id: str, contacts: list[Contact]) -> None:
    highest, last = 0, None
    for contact in contacts:
        verdict.expect(
            "P35", "each probe has a higher seq than any contact before it", contact.seq > highest, contact, highest
        )
        rows = [row for row in history.sensors.possible(id, contact.time - IN_FLIGHT_MS, contact.time) if row]
        verdict.expect(
            "P36",
            "only a registered, unpaused sensor in service is read, through its gateway",
            any(not row["paused"] and not row["out_of_service"] and row["gateway"] == contact.gateway for row in rows),
            contact,
            rows,
        )
        if any(row["reach"] == "on-wake" for row in history.sensors.ever(id) if row):
            listens = any(row["reach"] == "always" for row in rows)
            verdict.expect("P164", "a sleeper whose gateway reports no wake-up is never read", listens, contact, rows)
        if (
            last
            and last.outcome == "reading"
            and len(history.sensors.possible(id, last.time - IN_FLIGHT_MS, contact.time)) == 1
        ):
            verdict.expect(
                "P77",
                "a sensor is not read again while its reading is fresh",
                contact.time - last.time >= 5000,
                last,
                contact,
            )
        last = contact
        highest = max(highest, contact.seq)


def check_rests(history: History, verdict: Verdict, contacts: list[Contact]) -> None:
    probes = contacts
    spent: list[tuple[float, set[str] | None]] = [
        (e["t0"], None) for e in history.of("restored", new_cluster=True) + history.of("recovered", everything=True)
    ]
    for restore, before in zip(history.of("restored", new_cluster=False), history.of("audit", when="before a restore")):
        saved = {id for id, _ in history.of("backup", file=restore["file"])[0]["sensors"]}
        spent.append((restore["t0"], saved - set(before["found"])))
    for since, ids in spent:
        for probe in probes:
            if probe.time > since and (ids is None or probe.sensor in ids):
                verdict.expect(
                    "P38",
                    "no read for 260 s after a restore or a recovery",
                    probe.time - since >= 2 * READ_GAP_MS,
                    probe,
                    since,
                )
    for pause in history.of("fault", name="paused gateway"):
        if history.is_calm(pause["t0"], pause["t1"]):
            read = [
                c for c in probes if c.gateway == pause["gateway"] and pause["t0"] + IN_FLIGHT_MS < c.time < pause["t1"]
            ]
            verdict.expect("P36", "a paused gateway's sensors are not read", not read, read[:3])


def check_withheld_confirmation(history: History, verdict: Verdict, probes: list[Contact]) -> None:
    """Spent budgets keep a cluster quiet too, but only for 260 s, as the reads after the confirmation show."""
    for e in history.of("confirmation withheld"):
        early = [c for c in probes if e["t0"] < c.time < e["t1"]]
        verdict.expect(
            "P141", "a new cluster reads no sensor until the old one is said to be stopped", not early, early[:3]
        )
        hasty = [c for c in probes if e["t1"] <= c.time < e["t1"] + 2 * READ_GAP_MS]
        verdict.expect("P38", "no read for 260 s after the old cluster is said to be stopped", not hasty, hasty[:3])
        resumed = any(e["t1"] <= c.time <= e["resumed_by"] for c in probes)
        verdict.expect("P61", "it reads again within 15 s of the end of that rest", resumed, e)


def check_rates(history: History, verdict: Verdict, probes: list[Contact]) -> None:
    by_gateway = collections.defaultdict(list)
    for probe in probes:
        by_gateway[probe.gateway].append(probe.time)
    for gateway, times in by_gateway.items():
        for first, last in zip(times, times[city.GATEWAY_READS_PER_S :]):
            verdict.expect(
                "P76",
                "a gateway transmits no more than its reads_per_s",
                last - first >= 1000 - SLACK_MS,
                gateway,
                first,
                last,
            )
    for fault in history.of("fault", name="stay dead"):
        before = sum(fault["t0"] - 20_000 <= c.time < fault["t0"] for c in probes) / 20
        during = sum(fault["t0"] <= c.time < fault["t1"] for c in probes) * 1000 / (fault["t1"] - fault["t0"])
        if before:
            verdict.expect(
                "P78", "contacts do not double while a dead server is replaced", during <= 2 * before, before, during
            )


def check_starving(history: History, verdict: Verdict) -> None:
    """The hot sensors are asked for all the time. A fault may waste a read, and stops the clock of a ledger."""
    for id in city.HOT:
        probes = history.contacts.get(id, [])
        row = history.sensors.ever(id)[0]
        if row["reads_per_hour"] == 30 and row["kind"] == city.KINDS[0] and not row["reads_per_day"]:
            for probe, following in zip(probes, [c.time for c in probes[1:]] + [history.end]):
                if (
                    probe.outcome == "reading"
                    and history.end - probe.time > STARVED_MS
                    and not history.was_lost(probe.time, following)
                ):
                    hurt_ms = sum(max(0, min(f["t1"], following) - max(f["t0"], probe.time)) for f in history.faults)
                    verdict.expect(
                        "P39",
                        "a sensor in demand is read again within 700 s outside faults",
                        following - probe.time - hurt_ms <= STARVED_MS,
                        probe,
                        following,
                    )


def check_lists(history: History, verdict: Verdict) -> None:
    for event in history.of("contacts", status=200):
        id, reply, where = event["id"], event["reply"], {key: event[key] for key in ("t0", "t1", "server")}
        for entry in reply["contacts"]:
            if entry["result"] == "reading":
                tries = history.by_seq.get((id, entry["seq"]), ())
                verdict.expect(
                    "P40",
                    "a listed reading is in the contact log",
                    any(c.value == entry["value"] and c.gateway == entry["gateway"] for c in tries),
                    id,
                    where,
                    entry,
                    tries,
                )
        if reply["complete"]:
            listed = {entry["seq"] for entry in reply["contacts"]}
            lacking = [
                c
                for c in history.contacts.get(id, ())
                if event["t1"] - HOUR_MS + 10_000 < c.time < event["t0"] and c.seq not in listed
            ]
            verdict.expect(
                "P40", "a list that says `complete` has every contact", not lacking, id, where, lacking, sorted(listed)
            )
