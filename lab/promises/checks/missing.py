"""Checks how requests for sensors are treated between the loss of their shard and its restore."""

from checks.history import History
from checks.register import FOREVER
from checks.verdict import Verdict
from events import Event

SAYS_MISSING = "missing since a recovery"


def refused_as_missing(write: Event) -> list[str]:
    if write["status"] == 409:
        return list(write["rows"]) if SAYS_MISSING in str(write.get("error")) else []
    return [id for id, detail in write.get("refused", {}).items() if SAYS_MISSING in detail]


def check(history: History, verdict: Verdict) -> None:
    for e in history.of("write"):
        where = {key: e.get(key) for key in ("t0", "t1", "server", "method", "status", "error", "reply")}
        for id in refused_as_missing(e):
            verdict.expect(
                "P62", "only a sensor that is gone is refused as missing", is_gone(history, id, e), id, where
            )
        if e["status"] == 200 and e["method"] != "POST" and history.is_before_restore(e["t0"], e["t1"]):
            (id,) = e["rows"]
            # These writes give no `device`, so none of them may stand in for what the backup has.
            if None not in history.owed.possible(id, e["t0"] - 0.05, e["t0"] - 0.05):
                knew = e["reply"].get("change") != "created" and e["reply"].get("existed") is not False
                verdict.expect("P62", "no write takes a lost sensor for an unknown one", knew, id, where)


def is_gone(history: History, id: str, write: Event) -> bool:
    """Whether a loss was still open, and nothing shows that the cluster knew the sensor's fate."""
    t0, t1 = write["t0"], write["t1"]
    recovery = next((e for e in reversed(history.of("recovered")) if e["t0"] <= t1), None)
    if not recovery:
        return False
    ends = history.of("restored") + history.of("nothing missing")
    if t0 > min((e["t1"] for e in ends if e["t1"] > recovery["t1"]), default=FOREVER):
        return False
    later = [v for v in history.owed.versions.get(id, ()) if v.start > recovery["t1"]]
    if any(v.acknowledged and v.start < t0 for v in later):
        return False
    audit = next((e for e in history.of("audit", when="before a restore") if e["t0"] > t1), None)
    if audit and history.is_before_restore(t0, audit["t0"]) and not any(v.start < audit["t1"] for v in later):
        return id not in audit["found"]
    return True


def check_lookup(history: History, verdict: Verdict, event: Event) -> None:
    """A 404, or a look-up of many that says `complete`, claims that the absent ones are not registered."""
    t0, t1 = event["t0"], event["t1"]
    if history.is_before_restore(t0, t1) and event["found"] is not None:
        lost = [id for id in event["ids"] if id not in event["found"] and None not in history.owed.possible(id, t0, t1)]
        if lost:
            doubted = event.get("complete") is False
            verdict.expect("P62", "no look-up calls a lost sensor unknown", doubted, t0, event["server"], lost[:5])
