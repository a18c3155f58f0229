"""Lies about whether and when a search was answered."""

from collections.abc import Callable
from typing import Any

from checks.history import ISOLATING, History, in_force
from events import Event, Page
from lies.catalog import Lie, first, lie
from lies.patient import Patient


def refuse(
    status: int = 503,
    number: int = 0,
    delay_ms: float = 0,
    during: Callable[[History, Page], object] = lambda history, page: True,
    **how: Any,
) -> Lie:
    def plant(patient: Patient) -> None:
        event, _ = patient.search(lambda query, page: during(patient.history, page), **how)
        event["pages"][number].update(status=status, answer=None, t1=event["pages"][number]["t1"] + delay_ms)

    return plant


def in_calm(name: str | None = None, for_ms: float = 0) -> Callable[[History, Page], object]:
    return lambda history, page: (
        history.is_calm(page["t0"], page["t1"] + for_ms)
        and (not name or any(fault["name"] == name for fault in history.faults_during(page["t0"], page["t1"])))
    )


def alone(name: str, after: Callable[[Event], float] = lambda fault: 0) -> Callable[[History, Page], object]:
    def during(history: History, page: Page) -> object:
        fault = history.lone_fault(page["t0"], page["t1"])
        return (
            fault
            and fault["name"] == name
            and page["t0"] > after(fault)
            and (page["server"] not in fault["servers"] or name == "kill all")
        )

    return during


lie("P12", "a first page is never a 410")(refuse(410))
lie("P48", "no search gets a 500")(refuse(500))
lie("P28", "whole outside faults")(refuse(during=in_calm()))
lie("P60", "whole during a split or a drain")(refuse(during=in_calm("split")))
lie("P26", "whole while a gateway is dead")(refuse(during=in_calm("gateway")))
lie("P27", "ends within 1 s of wait_ms outside faults")(refuse(delay_ms=5100, during=in_calm(for_ms=5100)))
lie("P27", "ends within 10 s of wait_ms on a running server")(
    refuse(delay_ms=15_000, during=lambda history, page: history.is_up(page["server"], page["t0"], page["t1"] + 15_000))
)
lie("P75", "a search by the Java client ends within 5 s of wait_ms")(refuse(0, delay_ms=11_000, java=True))
lie("P57", "SIGTERM disturbs no search, and answers those under way")(refuse(during=alone("restart")))
lie("P29", "whole 5 s after the loss, pause or cut of another server")(
    refuse(during=alone("pause", lambda fault: fault["t0"] + 5000))
)
lie("P170", "whole on every server while one is slow")(refuse(during=alone("slow", lambda fault: fault["t0"])))
lie("P118", "whole 2 s after a zone dies, though another has only just returned")(
    refuse(
        during=lambda history, page: any(
            page["server"] not in zone["servers"] and zone["t0"] + 2000 < page["t0"] < zone["t1"]
            for zone in history.of("fault", name="zone")
        )
    )
)
lie("P115", "whole 2 s after two servers die at once")(
    refuse(
        during=lambda history, page: alone("kill two", lambda fault: fault["t0"] + 2000)(history, page)
        and history.faults_during(page["t0"], page["t0"])
    )
)


@lie("P12", "a cursor lasts five minutes")
def expire_for_no_cause(patient: Patient) -> None:
    patient.events = [event for event in patient.events if event["op"] not in ("process", "loss", "new cluster")]
    refuse(410, 1, paged=True)(patient)


@lie("P29", "whole while a server loses up to 10% of its packets")
def fail_on_a_lossy_network(patient: Patient) -> None:
    patient.events = [{**e, "percent": 10} if e.get("name") == "lose packets" else e for e in patient.events]
    refuse(during=alone("lose packets"))(patient)


@lie("P52", "whole 10 s after all servers listen again")
def slow_after_all_died(patient: Patient) -> None:
    fault, end = first((fault, end) for fault, end in patient.history.lone_faults if fault["name"] == "kill all")
    for server in patient.history.servers:
        patient.events.append(
            {"op": "ready", "server": server, "status": 503, "t0": fault["t1"] + 1, "t1": fault["t1"] - 20_000}
        )
    patient.search()[1].update(t0=end - 2, t1=end - 1, status=503, answer=None)


def answer_during_a_cut(patient: Patient, hurt: bool) -> None:
    """The answer is complete on the wrong side of the cut."""
    fault = first(fault for fault, _ in patient.history.lone_faults if fault["name"] in ISOLATING)
    server = first(n for n in patient.history.servers if (n in fault["servers"]) == hurt)
    page, t0 = patient.search()[1], in_force(fault)[0] + 2000
    page.update(server=server, t0=t0, t1=t0 + 10)
    page["answer"]["complete"] = hurt


lie("P136", "answers stay complete on the side of the majority")(lambda patient: answer_during_a_cut(patient, False))
lie("P136", "no answer is complete on a server that is cut off")(lambda patient: answer_during_a_cut(patient, True))
