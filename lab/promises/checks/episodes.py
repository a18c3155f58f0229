"""Checks the stages that each try one promise: a peak of traffic, a stalled reader, and servers that must wait."""

import itertools

from checks.history import History
from checks.verdict import Verdict

# By why a server must wait.
WAITING = {
    "a power cut": ("P52", "after a power cut, nothing is served while one of three voters of the metadata is absent"),
    "a power cut that cost voters": ("P52", "a bare majority of the voters serves nothing after a power cut"),
    "it was given seeds": ("P107", "a lone server with silent seeds serves nothing until it is told to"),
    "its first folder was put back": (
        "P107",
        "a founder on its first folder serves nothing while its seeds are silent",
    ),
    "it is empty and its seed is silent": ("P107", "an empty server joins no caller that is not its seed"),
}


def check(history: History, verdict: Verdict) -> None:
    for e in history.of("fault", name="peak"):
        verdict.expect(
            "P90", "99.9% of 3,000 searches a second are whole within 1 s", e["whole"] >= 0.999 * e["due"], e
        )
    for e in history.of("slow watch"):
        for id, values in e["values"].items():
            changes = [value for value, _ in itertools.groupby(values)]
            unbroken = len(changes) >= e["least"] and changes == list(range(1, len(changes) + 1))
            verdict.expect("P105", "a slow reader's watch skips no change", unbroken, id, values)
        ended = e["end"] and e["end"]["status"] == 503
        verdict.expect("P105", "a reader that is far behind gets an `end`", ended, e)
    for e in history.of("waiting"):
        refused = e["status"] != 200 or isinstance(e["reply"], dict) and e["reply"].get("complete") is False
        verdict.expect(*WAITING[e["since"]], refused, e)
    for e in history.of("rejoined"):
        answer = e["answer"]
        whole = answer and answer["complete"] and {"early", "late"} <= {row["id"] for row in answer["candidates"]}
        verdict.expect("P107", "a server has every sensor once " + e["since"], whole, e)
