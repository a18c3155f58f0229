"""Searches and writes that have nothing to do with a lost shard, repeated all through its recovery.

No client is told where shards and partitions end. So a bystander is a request that succeeded while the lost groups
were stuck, before the recovery began.
"""

import contextlib
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import city
from driver.api import Api
from driver.recorder import now
from events import Query, Row

T = TypeVar("T")
CANDIDATES = 80
GAP_S = 0.05


class Bystanders:
    def __init__(self, api: Api, rows: dict[str, Row], survivors: list[int]) -> None:
        self.api, self.rows, self.survivors = api, rows, survivors
        self.queries = _those_that_pass(
            self._search,
            [city.new_query(city.anywhere(), random.choice([60, 300]), wait_ms=0) for _ in range(CANDIDATES)],
        )
        self.ids = _those_that_pass(lambda id: self._move(id, rows[id]), random.sample(city.AIMED, CANDIDATES))
        self.places = [rows[id] for id in self.ids]

    @contextlib.contextmanager
    def asking(self) -> Iterator[None]:
        stop, t0 = threading.Event(), now()

        def repeat(request: Callable[[T], object], choices: list[T]) -> None:
            while choices and not stop.wait(GAP_S):
                request(random.choice(choices))

        with ThreadPoolExecutor(2) as pool:
            loops = [
                pool.submit(lambda: repeat(lambda query: self._search(query, bystander=True), self.queries)),
                pool.submit(lambda: repeat(lambda id: self._move(id, random.choice(self.places)), self.ids)),
            ]
            try:
                yield
            finally:
                stop.set()
            for loop in loops:
                loop.result()
        self.api.save("bystanders", ids=self.ids, queries=len(self.queries), t0=t0, t1=now())

    def _search(self, query: Query, **notes: Any) -> object:
        answer = self.api.search(query, random.choice(self.survivors), **notes)["answer"]
        return answer and answer["complete"]

    def _move(self, id: str, place: Row) -> bool:
        self.rows[id] = {**self.rows[id], "lat": place["lat"], "lon": place["lon"], "name": city.new_name()}
        return self.api.write(id, self.rows[id], server=random.choice(self.survivors))


def _those_that_pass(request: Callable[[T], object], candidates: list[T]) -> list[T]:
    with ThreadPoolExecutor(len(candidates)) as pool:
        return [candidate for candidate, passed in zip(candidates, pool.map(request, candidates)) if passed]
