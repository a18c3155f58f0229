"""Reads the files of a record."""

import contextlib
import csv
import glob
import gzip
import json
from collections.abc import Iterator
from typing import NamedTuple

from events import Event


class Contact(NamedTuple):
    time: int
    gateway: str
    sensor: str
    outcome: str
    seq: int
    value: float | None


def read_lines(name: str, part: int = 0, parts: int = 1) -> Iterator[Event]:
    """The events of a file, or of one of several equal stretches of it."""
    lines = []
    with gzip.open(name, "rt") if name.endswith(".gz") else open(name) as file, contextlib.suppress(EOFError):
        for line in file:  # It ends abruptly if its writer was killed.
            lines.append(line)
    return (
        json.loads(line)
        for line in lines[len(lines) * part // parts : len(lines) * (part + 1) // parts]
        if line.endswith("\n")
    )


def load(folder: str) -> tuple[list[Event], list[Contact], list[str]]:
    """Returns the small events, the contacts, and the names of the files that hold the answers and look-ups."""
    events = [event for name in glob.glob(folder + "/record/*.jsonl") for event in read_lines(name)]
    contacts = []
    for name in glob.glob(folder + "/contacts/*.csv"):
        with open(name) as file:
            contacts += [
                Contact(int(time), gateway, sensor, outcome, int(seq), float(value) if value else None)
                for time, gateway, sensor, outcome, seq, value in list(csv.reader(file))[1:]
            ]
    return events, contacts, sorted(glob.glob(folder + "/record/*.jsonl.gz"))
