"""Counts the cases and the violations of each check, and prints them by promise."""

import collections
import os
import re

Check = tuple[str, str]  # A promise's id, and what is checked.
KEPT = 40
# The project's own aim for these is 99.9%, and 99% for the delay of a watch.
TOLERATED = {
    "a watch is at most 1 s behind the registry outside faults": 0.01,
    "a layer is served outside faults": 0.001,
    "a tile is served outside faults": 0.001,
    "whole outside faults": 0.001,
    "whole during a split or a drain": 0.001,
    "whole while a gateway is dead": 0.001,
    "ends within 1 s of wait_ms outside faults": 0.001,
}


def promises() -> list[str]:
    with open(os.path.dirname(os.path.abspath(__file__)) + "/../promises.md") as file:
        return re.findall(r"^\| (P\d+) \|", file.read(), re.MULTILINE)


class Verdict:
    def __init__(self) -> None:
        self.cases: collections.Counter[Check] = collections.Counter()
        self.violated: collections.Counter[Check] = collections.Counter()
        self.examples: dict[Check, list[tuple[object, ...]]] = collections.defaultdict(list)

    def expect(self, promise: str, check: str, holds: object, *details: object) -> None:
        self.cases[promise, check] += 1
        if not holds:
            self.violated[promise, check] += 1
            if len(self.examples[promise, check]) < KEPT:
                self.examples[promise, check].append(details)

    def add(self, other: "Verdict") -> None:
        self.cases += other.cases
        self.violated += other.violated
        for key, examples in other.examples.items():
            self.examples[key] += examples

    def is_broken(self, key: Check) -> bool:
        return self.violated[key] > self.cases[key] * TOLERATED.get(key[1], 0)

    def report(self) -> str:
        order = promises()
        keys = sorted(self.cases, key=lambda key: (order.index(key[0]), key[1]))
        lines = [f"{'':4} {'check':78} {'checked':>11} {'violated':>9}"]
        lines += [
            f"{key[0]:4} {key[1]:78} {self.cases[key]:11,} {self.violated[key]:9,}{'  BROKEN' * self.is_broken(key)}"
            for key in keys
        ]
        broken = dict.fromkeys(key[0] for key in keys if self.is_broken(key))
        lines.append("Not exercised: " + " ".join(id for id in order if id not in {key[0] for key in keys}))
        lines.append("Broken: " + (" ".join(broken) or "none"))
        return "\n".join(lines)
