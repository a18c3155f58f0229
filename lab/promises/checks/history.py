"""What may have been true at each moment: of the registry, and of the faults."""

import bisect
import collections
import functools
from collections.abc import Callable, Collection, Iterator
from typing import Any

import city
from checks.record import Contact
from checks.register import FOREVER, Register, Version, Write, Writes
from events import Event

ISOLATING = "cut off", "cut from servers"
SPELL_MS = 30_000


def in_force(fault: Event) -> tuple[float, float]:
    """When a fault was certainly in force. A cut says so itself; a signal is given some time to take effect."""
    return fault.get("in_force") or (fault["t0"] + 2000, fault["t1"] - 100)


class History:
    def __init__(self, events: list[Event], contacts: list[Contact]) -> None:
        self._by_op: dict[str, list[Event]] = collections.defaultdict(list)
        self._found: dict[object, list[Event]] = {}
        for event in sorted(events, key=lambda event: event["t0"]):
            self._by_op[event["op"]].append(event)
        self.contacts, self.by_seq = collections.defaultdict(list), collections.defaultdict(list)
        for contact in sorted(contacts):
            self.contacts[contact.sensor].append(contact)
            self.by_seq[contact.sensor, contact.seq].append(contact)
        self.servers = self.of("run")[0]["servers"]
        self.end = max(event["t0"] for event in self.of("end") or events)
        self.faults = sorted(
            (fault for fault in self.of("fault") if not fault["gentle"]), key=lambda fault: fault["t0"]
        )
        self.calms = [(heal["t1"], self._next_fault(heal["t1"])) for heal in self.of("heal") if heal["healed"]]
        self.lone_faults = list(self._lone_faults())
        self._up = self._spells_up()
        self.writes_by_name = {row["name"]: (e, row) for e in self.of("write") for row in e["rows"].values() if row}
        self.sensors = Register(self._with_lost_moves(self.sensor_writes()))
        # What the cluster would hold if no shard had been lost.
        self.owed = Register(self._with_lost_moves(self.sensor_writes(lost_shards=False)))
        self.models = Register(self._with_lost_moves(self._model_writes(), city.MODELS))
        self.keys = Register(self._key_writes())
        self.grid = functools.lru_cache(16)(self._grid)

    def of(self, op: str, **having: Any) -> list[Event]:
        """The events of one sort that have these fields, in order of time."""
        key = op, *having.items()
        if key not in self._found:
            self._found[key] = [
                e for e in self._by_op[op] if all(e.get(name) == value for name, value in having.items())
            ]
        return self._found[key]

    def is_calm(self, t0: float, t1: float) -> bool:
        """Whether the cluster had said that it was healthy, and nothing was done to a server since."""
        return any(start <= t0 and t1 <= end for start, end in self.calms)

    def is_up(self, server: int, t0: float, t1: float) -> bool:
        """Whether the server was listening, and neither paused nor stopping."""
        return any(start <= t0 and t1 <= end for start, end in self._up[server])

    def lone_fault(self, t0: float, t1: float) -> Event | None:
        """The only fault since the cluster was healthy, if there was just one."""
        return next(
            (fault for fault, end in self.lone_faults if fault["t0"] <= t1 <= end and t0 >= fault["calm"]), None
        )

    def faults_during(self, t0: float, t1: float) -> list[Event]:
        return [fault for fault in self.of("fault") if fault["t0"] <= t1 and fault["t1"] >= t0]

    def was_lost(self, t0: float, t1: float) -> bool:
        """Whether a majority or the whole cluster was lost in this time."""
        return any(
            e["t0"] <= t1 and e.get("t1", e["t0"]) >= t0 for e in self._by_op["loss"] + self._by_op["new cluster"]
        )

    def is_before_restore(self, t0: float, t1: float) -> bool:
        """Whether a whole shard had been lost, and its restore had not begun."""
        return any(
            loss["shard_sensors"]
            and loss["t1"] < t0
            and not any(loss["t1"] < e["t0"] <= t1 for e in self.of("restored"))
            for loss in self.of("loss")
        )

    def last_evidence(
        self, id: str, until: float, outcomes: Collection[str] = ("reading", "restarted", "report")
    ) -> Contact | None:
        """The last contact that told the sensor's value. A repeated report counts from its first try."""
        contacts = self.contacts.get(id, ())
        for i in reversed(range(bisect.bisect_right(contacts, (until + 1,)))):
            if contacts[i].outcome in outcomes:
                return contacts[i]._replace(time=self.by_seq[id, contacts[i].seq][0].time)
        return None

    def _grid(self, first_spell: int, last_spell: int) -> dict[tuple[str, int, int], list[Version]]:
        """The versions of some spells, by kind and cell. It only saves time."""
        cells = collections.defaultdict(list)
        for id in self.sensors.versions:
            for v in self.sensors.during(id, first_spell * SPELL_MS, (last_spell + 1) * SPELL_MS):
                if v.value:
                    cells[v.value["kind"], int(v.value["lat"] // 0.002), int(v.value["lon"] // 0.003)].append(v)
        return cells

    def _next_fault(self, after: float) -> float:
        return next((fault["t0"] for fault in self.faults if fault["t0"] > after), self.end)

    def _lone_faults(self) -> Iterator[tuple[Event, float]]:
        for fault in self.faults:
            calm = next((start for start, end in self.calms if end == fault["t0"]), None)
            if calm:
                healed = next((start for start, _ in self.calms if start > fault["t0"]), self.end)
                yield {**fault, "calm": calm}, min(healed, self._next_fault(fault["t0"]))

    def _spells_up(self) -> dict[int, list[tuple[float, float]]]:
        spells = collections.defaultdict(list)
        for n in self.servers:
            heard = sorted(e["t1"] for e in self.of("ready", server=n) if e["status"] > 0) + [FOREVER]
            steps = self.of("process", server=n) + [{"t0": self.end}]
            listening = FOREVER
            for step, following in zip(steps, steps[1:]):
                if step["did"] == "start":
                    listening = heard[bisect.bisect_right(heard, step["t0"])]
                if step["did"] in ("start", "CONT"):
                    spells[n].append((max(step["t0"], listening), following["t0"]))
        return spells

    def _writes(self, op: str, value_of: Callable[[Event, Any], Any] = lambda event, value: value) -> Writes:
        """A 4xx changes nothing. A forced recovery may undo what was acknowledged just before the loss."""
        writes = collections.defaultdict(list)
        for e in self.of(op):
            if e["status"] in (200, 0) or e["status"] >= 500:
                acknowledged = e["status"] == 200 and not self.was_lost(e["t0"], e["t1"])
                for id, value in e["rows"].items():
                    if id not in e.get("refused", ()):
                        writes[id].append(Write(value_of(e, value), e["t0"], e["t1"], acknowledged))
        return writes

    def _wipes(self) -> Iterator[Write]:
        """A lost shard may have held any sensor, and a new cluster holds none."""
        for loss in self.of("loss"):
            if loss["shard_sensors"]:
                yield Write(
                    None,
                    loss["t0"],
                    next((e["t1"] for e in self.of("recovered") if e["t0"] > loss["t0"]), FOREVER),
                    False,
                )
        for event in self.of("new cluster"):
            yield Write(None, event["t0"], event["t0"], True)

    def _with_lost_moves(self, writes: Writes, ids: list[str] | None = None) -> Writes:
        """A sensor written just before a loss may be gone. That is counted once, under P61, not in every answer."""
        for loss, recovery in zip(self.of("loss"), self.of("recovered")):
            for id in self.written_during(loss):
                if ids is None or id in ids:
                    writes[id].append(Write(None, loss["t0"], recovery["t1"], False))
        return writes

    def written_during(self, loss: Event) -> set[str]:
        return {id for e in self.of("write") if e["t0"] <= loss["t1"] and e["t1"] >= loss["t0"] for id in e["rows"]}

    def sensor_writes(self, lost_shards: bool = True) -> Writes:
        """What an audit found after a restore counts as written by it. P64 compares that with the backup."""
        writes = self._writes("write")
        for wipe in self._wipes():
            for id in city.EVERY if lost_shards or wipe.acknowledged else ():
                writes[id].append(wipe)
        for restore, audit in zip(self.of("restored"), self.of("audit", when="after a restore")):
            for id in city.EVERY:
                writes[id].append(Write(audit["found"].get(id), restore["t0"], restore["t1"], True))
        return writes

    def _model_writes(self) -> Writes:
        writes = self._writes(
            "model",
            lambda e, model: {"model": model, "model_version": (e["reply"] or {}).get("version"), "t0": e["t0"]},
        )
        for wipe in self._wipes():
            for id in city.MODELS:
                writes[id].append(wipe)
        for restore in self.of("restored", new_cluster=True):
            for id, state in self.of("backup", file=restore["file"])[0]["sensors"]:
                if id in city.MODELS and state["model_version"]:
                    writes[id].append(
                        Write({"model": state["model"], "model_version": None}, restore["t0"], restore["t1"], True)
                    )
        return writes

    def _key_writes(self) -> Writes:
        """A new cluster has the keys of its backup, once that is restored."""
        writes = self._writes("key")
        before = Register(writes)
        for created, restore in zip(self.of("new cluster"), self.of("restored", new_cluster=True)):
            backup = self.of("backup", file=restore["file"])[0]
            for name in writes:
                values = set(before.possible(name, backup["t0"], backup["t1"]))
                writes[name].append(Write(None, created["t0"], created["t0"], True))
                writes[name] += [Write(value, restore["t0"], restore["t1"], len(values) == 1) for value in values]
        return writes
