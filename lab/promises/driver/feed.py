"""A reader of the feed, which takes each page from any server."""

import random

from driver.api import Api
from driver.switches import Switches


class FeedReader:
    def __init__(self, api: Api, switches: Switches, op: str = "feed") -> None:
        self._api, self._switches, self._op = api, switches, op
        self._cursor = ""

    def follow(self) -> None:
        """Goes on until the run stops, and then until it has caught up or has failed a few times."""
        tries_left = 20
        while tries_left:
            stopping = self._switches.stop.wait(0.3)
            if self._read_page() and stopping:
                return
            tries_left -= stopping

    def catch_up(self) -> None:
        for _ in range(1000):
            if self._read_page():
                return

    def _read_page(self) -> bool:
        """Says whether it has caught up."""
        limit = random.choice([100, 10_000])
        path = f"/v1/readings?wait_s=1&limit={limit}" + f"&after={self._cursor}" * bool(self._cursor)
        exchange, lines = self._api.operate("GET", path, timeout_s=12)
        if exchange["status"] == 410:
            self._cursor = exchange["error"]["resume"]
        elif lines is not None:
            self._cursor = exchange["cursor"]
        kept = [[line["id"], line["seq"], line["value"], line["taken_at"]] for line in lines or ()]
        self._api.save(self._op, lines=kept, **exchange)
        return lines is not None and not exchange["more"]
