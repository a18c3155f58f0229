"""Says how each story of driver/stories.py and driver/commands.py must end."""

from checks.history import History
from checks.verdict import Verdict
from events import Event

DISASTERS = "recovery", "shard loss", "restore"  # These may lose a story's sensor, ticket or token half-way.
# By story: the promise, the check, and the outcome.
ENDINGS: dict[str, tuple[str, str, object]] = {
    "bad watches": ("P122", "a watch refuses another mode, confidence=1 and a format", [400, 400, 400]),
    "repeated ticket": ("P123", "a ticket serves a conditional retry, and no other content", [200, 200, 409]),
    "unknown ticket": ("P123", "a ticket that was never issued saves nothing", [400, 404]),
    "shares": ("P124", "shares over 30 are refused by name, also after a removal", [409, True, 409, 200]),
    "shared reports": ("P124", "`reports` with `device` is refused", 400),
    "late push": ("P125", "a push never replaces a later one", 2),
    "push from before a closure": ("P125", "a push never undoes a later `out of service`", "out-of-service"),
    "push from a former place": ("P125", "a push from before a move is dropped, and the next taken", [None, 2]),
    "push from before a removal": ("P125", "so is one from before a removal and a new place", [None, 2]),
    "correction": ("P125", "the line with the latest as_of stands", 2),
    "bad lines": ("P126", "each bad line of a push is refused alone", [[1, 2, 3, 4, 5], 2]),
    "brief change": ("P167", "a watch shows a match that came and went in one request", True),
    "bad forms": ("P168", "the newer forms refuse what is past their limits", [400, 400, 400, 400]),
    "second creation": ("P137", "a server that has a cluster creates no other", 409),
    "needless finalizing": ("P139", "`upgrade finalize` can be run again", 0),
    "wrong number of rows": ("P142", "a wrong --expect-rows loads nothing", [1, 404, 404]),
    "bad row": ("P142", "a bad row is refused, the rest load, and the exit code is 3", [3, 200, 404]),
    "column of URLs": ("P144", "`url` does not become an attribute", {"colour": "red"}),
    "large requests": ("P147", "a long line, long headers, and a large or deep body are refused", [414, 431, 413, 400]),
    "bad shapes": ("P148", "bad shapes are refused, and 10,000 positions are not", [400, 400, 400, 400, 200]),
    "exit codes": ("P150", "commands exit with 0, 1 or 2", [0, 1, 2]),
    "health metric": ("P153", "harbinger_cluster_health is one series of 0, 1 or 2", [True]),
}


def check(history: History, verdict: Verdict) -> None:
    for e in history.of("story"):
        if is_judged(history, e):
            promise, rule, outcome = ENDINGS[e["name"]]
            verdict.expect(promise, rule, e["outcome"] == outcome, e)


def is_judged(history: History, story: Event) -> bool:
    return not any(fault["name"] in DISASTERS for fault in history.faults_during(story["t0"], story["t1"]))
