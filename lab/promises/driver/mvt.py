"""Reads the whole-number and text properties of a Mapbox vector tile's features."""

from collections.abc import Iterator

MEDIA_TYPE = "application/vnd.mapbox-vector-tile"
_FIXED_BYTES = {1: 8, 5: 4}  # By wire type.


def _varint(data: Iterator[int], first: int) -> int:
    return first if first < 128 else first - 128 + 128 * _varint(data, next(data))


def _varints(packed: bytes) -> list[int]:
    data = iter(packed)
    return [_varint(data, first) for first in data]


def _fields(message: bytes, number: int) -> list[bytes]:
    """The contents of each field with this number. A varint is given as decimal digits."""
    data, found = iter(message), []
    for first in data:
        field, wire_type = divmod(_varint(data, first), 8)
        size = _FIXED_BYTES.get(wire_type) or _varint(data, next(data))
        content = b"%d" % size if wire_type == 0 else bytes([next(data) for _ in range(size)])
        found += [content] * (field == number)
    return found


def _value(message: bytes) -> list[int | str]:
    """Empty for a fraction."""
    return [*map(int, _fields(message, 4) + _fields(message, 5)), *map(bytes.decode, _fields(message, 1))]


def properties(tile: bytes, name: str) -> list[dict[str, int | str]]:
    features = []
    for layer in (layer for layer in _fields(tile, 3) if _fields(layer, 1) == [name.encode()]):
        keys = [key.decode() for key in _fields(layer, 3)]
        values = list(map(_value, _fields(layer, 4)))
        for feature in _fields(layer, 2):
            tags = _varints(b"".join(_fields(feature, 2)))
            features.append({keys[k]: values[v][0] for k, v in zip(tags[::2], tags[1::2]) if values[v]})
    return features
