"""What the driver and the traffic's processes share."""

import multiprocessing
from typing import Any


class Switches:
    def __init__(self, load: float) -> None:
        self.load = load
        self.stop, self.hold_writes, self.whole_writes_only = (multiprocessing.Event() for _ in range(3))
        self.writes_under_way: Any = multiprocessing.Value("i", 0)
        self.shunned: Any = multiprocessing.RawArray("b", 10)  # By number, the servers that get no traffic.

    def count_writes(self, change: int) -> None:
        with self.writes_under_way.get_lock():
            self.writes_under_way.value += change
