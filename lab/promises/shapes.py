"""Polygons and routes.

A query's `shape` has a few corners, so that checks stay quick. Its request cuts each edge into many.
"""

import itertools
import math
import random
from collections.abc import Iterator

import city
from events import Json, Query, Row

METERS_PER_DEGREE = math.radians(city.EARTH_RADIUS_M)


def draw(query: Query) -> Query:
    """Replaces a query's circle with a route, or a polygon with a hole, that lies within it."""
    lat, lon, radius_m = query.pop("lat"), query.pop("lon"), query.pop("radius")

    def corners(count: int, least: float, most: float) -> list[list[float]]:
        reaches = [random.uniform(least, most) * radius_m / METERS_PER_DEGREE for _ in range(count)]
        return [
            [lon + reach * math.cos(math.tau * n / count) * 1.6, lat + reach * math.sin(math.tau * n / count)]
            for n, reach in enumerate(reaches)
        ]

    if random.random() < 0.5:
        lines, buffer_m = [random.sample(corners(6, 0.1, 0.7), 4)], radius_m / 4
    else:
        rings = corners(8, 0.6, 1), corners(3, 0.1, 0.4)
        lines, buffer_m = [(ring + ring[:1])[:: random.choice([1, -1])] for ring in rings], 0
    north, east = radius_m / 110_000, radius_m / 68_000
    box = lon - east, lat - north, lon + east, lat + north
    return {
        **query,
        "shape": {"lines": lines, "buffer_m": buffer_m, "box": box, "cuts": random.choice([1, 1, 50, 900])},
    }


def body(shape: Json) -> Json:
    def cut(line: list[list[float]]) -> list[list[float]]:
        shares = [n / shape["cuts"] for n in range(shape["cuts"])]
        edges = itertools.pairwise(line)
        return [[a[0] + s * (b[0] - a[0]), a[1] + s * (b[1] - a[1])] for a, b in edges for s in shares] + line[-1:]

    lines = [cut(line) for line in shape["lines"]]
    if shape["buffer_m"]:
        return {"intersects": {"type": "LineString", "coordinates": lines[0]}, "buffer_m": shape["buffer_m"]}
    return {"intersects": {"type": "Polygon", "coordinates": lines}}


def _edges(shape: Json, row: Row) -> Iterator[tuple[complex, complex, float]]:
    """Each edge's ends, in metres east and north of the row, and its length."""
    scale = math.cos(math.radians(row["lat"]))
    for a, b in (edge for line in shape["lines"] for edge in itertools.pairwise(line)):
        ends = [complex((lon - row["lon"]) * scale, lat - row["lat"]) * METERS_PER_DEGREE for lon, lat in (a, b)]
        yield ends[0], ends[1], city.meters(a[1], a[0], b[1], b[0])


def _approaches(shape: Json, row: Row) -> Iterator[tuple[float, float]]:
    """For each edge, how near it comes to the row, and how far along the line that is."""
    before_m = 0.0
    for a, b, length_m in _edges(shape, row):
        share = min(1, max(0, (-a / (b - a)).real))
        yield abs(a + share * (b - a)), before_m + share * length_m
        before_m += length_m


def depth_m(shape: Json, row: Row) -> float:
    """How far inside the shape a row is. It is negative outside."""
    meters = min(_approaches(shape, row))[0]
    if shape["buffer_m"]:
        return shape["buffer_m"] - meters
    crossings = sum(
        (a.imag > 0) != (b.imag > 0) and a.real - a.imag * (b.real - a.real) / (b.imag - a.imag) > 0
        for a, b, _ in _edges(shape, row)
    )
    return meters if crossings % 2 else -meters


def has_true_along(shape: Json, row: Row) -> bool:
    """Of two edges that are about as near, either will do."""
    approaches = list(_approaches(shape, row))
    return any(meters < min(approaches)[0] + 0.1 and abs(along - row["along_m"]) < 1 for meters, along in approaches)
