"""Holds a vector tile's counts to the registry's history."""

from checks.history import History
from checks.scope import scope
from checks.verdict import Verdict
from events import Event, Json

OLDEST_MS = 10_000
MOST_POINTS = 800
LABELS = "predicted_match", "unchecked", "rejected"


def check(history: History, verdict: Verdict, tile: Event) -> None:
    where = {name: tile.get(name) for name in ("t0", "t1", "server", "status", "error", "query")}
    if history.is_calm(tile["t0"], tile["t1"]):
        verdict.expect("P161", "a tile is served outside faults", tile["status"] == 200, where)
    if tile["status"] == 200:
        must, may = scope(history, tile["query"], tile["t0"] - OLDEST_MS, tile["t1"])
        total = sum(cell["in_scope"] for cell in tile["cells"])
        verdict.expect(
            "P161", "a tile counts each sensor once", len(must) <= total <= len(may), where, total, len(must), len(may)
        )
        adds_up = all(sum(cell[label] for label in LABELS) == cell["in_scope"] for cell in tile["cells"])
        verdict.expect("P161", "a cell's labels add up", adds_up, where)
        if total <= MOST_POINTS:
            check_points(verdict, tile, must, may, where)


def check_points(verdict: Verdict, tile: Event, must: set[str], may: set[str], where: Json) -> None:
    ids = [point["id"] for point in tile["sensors"]]
    exact = len(set(ids)) == len(ids) and must <= set(ids) <= may
    verdict.expect("P161", "a tile has a point for each sensor", exact, where, must - set(ids), set(ids) - may)
    fresh = [p for p in tile["sensors"] if p["label"] == "verified-match" or p.keys() - {"id", "label", "probability"}]
    verdict.expect("P161", "no point is verified, or has a reading", not fresh, where, fresh[:3])
