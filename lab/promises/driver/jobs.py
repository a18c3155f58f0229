"""Runs jobs at once, or until they succeed."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from time import sleep
from typing import Any

Job = Callable[..., object]


class GaveUp(Exception):
    """The run cannot go on."""


def together(*jobs: Job) -> None:
    with ThreadPoolExecutor(len(jobs)) as pool:
        for future in [pool.submit(job) for job in jobs]:
            future.result()


def insist(job: Callable[[], Any], what: str, tries: int = 60) -> Any:
    for _ in range(tries):
        if (result := job()) not in (None, False):
            return result
        sleep(1)
    raise GaveUp(what + " kept failing")
