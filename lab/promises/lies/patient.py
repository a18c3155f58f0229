"""A true record, and the means to pick a part of it to falsify."""

import copy
from collections.abc import Callable, Iterable
from typing import Any

import city
from checks.history import History
from checks.record import Contact
from events import READS, Event, Page, Query, Row


class NoMaterial(Exception):
    """The record has nothing to tell this lie about."""


class Patient:
    """A record that may be changed. Whatever is picked from it is a copy, so the original stays as it was."""

    def __init__(self, history: History, events: list[Event], contacts: list[Contact], reads: list[Event]) -> None:
        self.history, self.events, self.contacts, self._sample = history, list(events), list(contacts), reads
        self.reads: list[Event] = []  # Those that were picked.
        self.true_reads: list[Event] = []

    def event(self, op: str, fits: Callable[[Event], object] = lambda event: True, **having: Any) -> Event:
        is_read = op in READS
        for i, event in enumerate(self._sample if is_read else self.events):
            if event["op"] == op and all(event.get(key) == value for key, value in having.items()) and fits(event):
                picked = copy.deepcopy(event)
                if is_read:
                    self.reads.append(picked)
                    self.true_reads.append(event)
                else:
                    self.events[i] = picked
                return picked
        raise NoMaterial

    def search(
        self,
        fits: Callable[[Query, Page], object] = lambda query, page: True,
        complete: bool = True,
        java: bool = False,
        paged: bool = False,
        mode: str | None = None,
        shape: bool = False,
    ) -> tuple[Event, Page]:
        """A search in plain JSON, and its first page."""

        def is_wanted(event: Event) -> object:
            query, page = event["query"], event["pages"][0]
            return (
                all(
                    p["answer"] and p["answer"]["complete"] == complete and p["t0"] < self.history.end
                    for p in event["pages"]
                )
                and ("session" in event) == java
                and (len(event["pages"]) > 1) == paged
                and query.get("mode") == mode
                and ("shape" in query) == shape
                and not event["pages"][-1]["answer"]["next"]
                and not {"format", "rejected"} & set(query)
                and fits(query, page)
            )

        event = self.event("search", is_wanted)
        return event, event["pages"][0]

    def row(
        self, fits: Callable[[Row], object], asked: Callable[[Query], object] = lambda query: True, **how: Any
    ) -> tuple[Query, Page, Row]:
        """A row of an unchanging sensor, with its query and page."""

        def rows(page: Page) -> list[Row]:
            return [row for row in page["answer"]["candidates"] if row["id"] in city.UNCHANGED and fits(row)]

        event, page = self.search(
            lambda query, page: asked(query) and rows(page) and self.history.is_calm(page["t0"], page["t1"]), **how
        )
        return event["query"], page, rows(page)[0]

    def change_contact(self, row: Row, **change: Any) -> None:
        contact = self.history.by_seq[row["id"], row["reading"]["seq"]][0]
        self.contacts[self.contacts.index(contact)] = contact._replace(**change)

    def add_contacts(
        self, id: str, times: Iterable[float], outcome: str = "reading", gateway: str = "g0", seq: int | None = None
    ) -> None:
        self.contacts += [Contact(int(at), gateway, id, outcome, seq or 2**53 + i, 1.0) for i, at in enumerate(times)]
