"""What a reader may see, given the writes and their replies."""

import bisect
import itertools
from typing import Any, NamedTuple

FOREVER = float("inf")


class Write(NamedTuple):
    value: Any
    t0: float
    t1: float
    acknowledged: bool


class Version(NamedTuple):
    """A request that overlaps start..end may see it."""

    id: str
    value: Any
    start: float
    end: float
    acknowledged: bool


Writes = dict[str, list[Write]]  # By id.


class Register:
    """Every value that each id may have had, and when. None stands for absent.

    A write with no 200 may have happened or not, at any time until a later write was acknowledged.
    """

    def __init__(self, writes: Writes) -> None:
        self.versions, self._bounds = {}, {}
        for id, sequence in writes.items():
            sequence = [Write(None, 0, 0, True)] + sorted(sequence, key=lambda write: write.t0)
            starts, ends = [write.t0 for write in sequence], [FOREVER] * (len(sequence) + 1)
            for i in reversed(range(len(sequence))):
                ends[i] = min(ends[i + 1], sequence[i].t1 if sequence[i].acknowledged else FOREVER)
            self.versions[id] = [
                Version(
                    id,
                    write.value,
                    write.t0,
                    ends[max(i + 1, bisect.bisect_left(starts, write.t1))],
                    write.acknowledged,
                )
                for i, write in enumerate(sequence)
            ]
            self._bounds[id] = starts, list(itertools.accumulate((v.end for v in self.versions[id]), max))

    def during(self, id: str, t0: float, t1: float) -> list[Version]:
        starts, latest_ends = self._bounds[id]
        return [
            v
            for v in self.versions[id][bisect.bisect_left(latest_ends, t0) : bisect.bisect_right(starts, t1)]
            if v.end >= t0
        ]

    def possible(self, id: str, t0: float, t1: float) -> list[Any]:
        return [v.value for v in self.during(id, t0, t1)] if id in self.versions else [None]

    def ever(self, id: str, until: float = FOREVER) -> list[Any]:
        return [value for value in self.possible(id, 0, until) if value]
