"""Which sensors a query's scope held."""

from typing import Any

import city
import shapes
from checks.history import SPELL_MS, History
from checks.register import FOREVER
from events import Query, Row

MARGIN_M = 0.05


def in_range(query: Query, x: Any) -> bool:
    return query.get("gte", x) <= x <= query.get("lte", x) and query.get("gt", -FOREVER) < x < query.get("lt", FOREVER)


def in_boxes(boxes: list[list[float]], row: Row) -> bool:
    return any(
        south <= row["lat"] <= north and (west <= row["lon"] <= east if west <= east else not east < row["lon"] < west)
        for west, south, east, north in boxes
    )


def is_at(version: Row, row: Row) -> bool:
    return abs(version["lat"] - row["lat"]) < 1e-8 and abs(version["lon"] - row["lon"]) < 1e-8


def depth_m(query: Query, row: Row | None) -> float:
    """About how far inside the scope a registration is. It is negative outside."""
    if not row or row["kind"] != query["kind"] or query.get("where.zone") not in (None, row["attributes"].get("zone")):
        return -FOREVER
    if "where.zone.in" in query and row["attributes"].get("zone") not in query["where.zone.in"].split(","):
        return -FOREVER
    if "shape" in query:
        return shapes.depth_m(query["shape"], row)
    if "radius" in query:
        return query["radius"] - city.meters(query["lat"], query["lon"], row["lat"], row["lon"])
    if "bbox" in query:
        west, south, east, north = map(float, query["bbox"].split(","))
        if west > east:  # The city is west of the box's eastern edge.
            west -= 360
        return min(row["lon"] - west, row["lat"] - south, east - row["lon"], north - row["lat"]) * 100_000
    return FOREVER


def scope(history: History, query: Query, t0: float, t1: float) -> tuple[set[str], set[str]]:
    """The ids that were in scope throughout, and those that may have been at some time."""
    cells = history.grid(int(t0 // SPELL_MS), int(t1 // SPELL_MS))
    box: tuple[float, ...]
    if "radius" in query:
        north, east = query["radius"] / 110_000, query["radius"] / 68_000
        box = query["lon"] - east, query["lat"] - north, query["lon"] + east, query["lat"] + north
    elif "shape" in query:
        box = query["shape"]["box"]
    else:
        box = tuple(map(float, query.get("bbox", "-0.3,51.4,0.1,51.6").split(",")))
    if not 0 <= box[2] - box[0] < 1:
        box = -0.3, 51.4, 0.1, 51.6
    must, may = set(), set()
    for y in range(int((box[1] - 1e-6) // 0.002), int((box[3] + 1e-6) // 0.002) + 1):
        for x in range(int((box[0] - 1e-6) // 0.003), int((box[2] + 1e-6) // 0.003) + 1):
            for v in cells.get((query["kind"], y, x), ()):
                if v.start <= t1 and v.end >= t0 and (depth := depth_m(query, v.value)) >= -MARGIN_M:
                    may.add(v.id)
                    others = history.sensors.during(v.id, t0, t1)
                    if depth >= MARGIN_M and (
                        len(others) == 1 or all(depth_m(query, o.value) >= MARGIN_M for o in others)
                    ):
                        must.add(v.id)
    return must, may


def owed(history: History, query: Query, t0: float, t1: float) -> set[str]:
    """The ids that would have been in scope throughout, if no shard had been lost."""
    return {
        id
        for id in scope(history, query, t0, t1)[1]
        if all(depth_m(query, row) >= MARGIN_M for row in history.owed.possible(id, t0, t1))
    }
