"""Checks that the readings shown are real, and that their numbers never go back."""

import collections

import city
from checks.history import History
from checks.register import FOREVER
from checks.rows import DATING_MS
from checks.search import unix_ms
from checks.shown import Shown
from checks.verdict import Verdict


def check(history: History, verdict: Verdict, shown: Shown) -> None:
    check_order(verdict, shown)
    for id, seq, value, taken_at in shown.readings:
        tries, taken = history.by_seq.get((id, seq)), unix_ms(taken_at)
        since = shown.first_reply[id, seq][0]
        if not tries and any(
            e["t0"] < since and taken < e["t1"] for e in history.of("restored") + history.of("recovered")
        ):
            # Those give the last reading a new number.
            tries = [
                c._replace(time=first)
                for c in history.contacts.get(id, ())
                for first in [history.by_seq[id, c.seq][0].time]  # A repeated report counts from its first try.
                if c.value == value and -DATING_MS <= first - taken < 60_000
            ]
        verdict.expect(
            "P22",
            "a reading is in the contact log",
            tries and any(c.value == value for c in tries),
            id,
            seq,
            value,
            taken_at,
            tries,
            shown.first_reply[id, seq],
        )
        if tries:
            verdict.expect(
                "P22",
                "taken_at is not later than the reading",
                taken <= tries[0].time + DATING_MS,
                id,
                seq,
                taken,
                tries,
            )
    for (id, seq, lat, lon), t0 in shown.places.items():
        for contact in history.by_seq.get((id, seq), ())[:1]:
            there = history.sensors.possible(id, contact.time - 5000, contact.time + 10_000)
            verdict.expect(
                "P22",
                "a reading does not follow a move of over 10 m",
                any(row and city.meters(lat, lon, row["lat"], row["lon"]) < 30 for row in there),
                contact,
                lat,
                lon,
                t0,
            )


def check_order(verdict: Verdict, shown: Shown) -> None:
    numbers = collections.defaultdict(list)
    for id, seq in shown.first_reply:
        numbers[id].append(seq)
    for id, seqs in numbers.items():
        higher: tuple[float, ...] | None = None  # The earliest reply with a higher number.
        for seq in sorted(seqs, reverse=True):
            if higher:
                verdict.expect(
                    "P5",
                    "no request sees a seq lower than one that any reply had shown",
                    shown.last_request[id, seq][0] <= higher[0],
                    id,
                    seq,
                    shown.last_request[id, seq],
                    higher,
                )
            if higher and (claim := shown.last_current.get((id, seq))):
                current = claim[0] <= higher[0]
                verdict.expect(
                    "P99", "a complete status covers every reading shown 2 s before", current, id, seq, claim, higher
                )
            higher = min(higher or (FOREVER,), (*shown.first_reply[id, seq], seq))
