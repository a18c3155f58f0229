"""Checks whether each search was answered, and how soon."""

from checks.history import ISOLATING, in_force
from checks.listings import SHARED_COUNT_MS
from checks.search import Search
from events import Event, Page


def check_service(search: Search, number: int, page: Page) -> None:
    """Whether it was answered, and how soon."""
    history, expect, t0, t1, server, status = (
        search.history,
        search.expect,
        page["t0"],
        page["t1"],
        page["server"],
        page["status"],
    )
    over_ms = t1 - t0 - search.wait_ms
    seen = search.where(page), status, page.get("error") or (page["answer"] or {}).get("missing"), round(over_ms)
    earlier = [other["answer"] for other in search.event["pages"][:number] if other["answer"]]
    whole = status == 200 and (page["answer"]["complete"] or not all(answer["complete"] for answer in earlier))
    if number == 0 and search.event.get("bystander"):
        expect("P62", "an answer elsewhere is complete all through a recovery", whole, *seen)
    if number == 0:
        expect("P12", "a first page is never a 410", status != 410, *seen)
    elif t1 - search.first["t0"] < 300_000:
        restarted = {
            e["server"] for e in history.of("process", did="exit") if search.first["t0"] - 30_000 <= e["t0"] <= t1
        }
        excused = len(restarted) >= 3 or history.was_lost(search.first["t0"] - 120_000, t1)
        expect("P12", "a cursor lasts five minutes", status != 410 or excused, *seen, round(t0 - search.first["t0"]))
    if status == 410:
        return
    if server is None:
        expect("P75", "a search by the Java client ends within 5 s of wait_ms", over_ms <= 5000 + 1000, *seen)
    else:
        expect("P48", "no search gets a 500", status != 500, *seen)
        if history.is_up(server, t0, t1):
            expect("P27", "ends within 10 s of wait_ms on a running server", over_ms <= 10_000, *seen)
    for zone in history.of("fault", name="zone"):
        if server not in zone["servers"] and zone["t0"] + 2000 < t0 < zone["t1"]:
            expect("P118", "whole 2 s after a zone dies, though another has only just returned", whole, *seen)
    if history.is_calm(t0, t1):
        gentle = {fault["name"] for fault in history.faults_during(t0, t1)}
        expect("P28", "whole outside faults", whole, *seen)
        expect("P27", "ends within 1 s of wait_ms outside faults", over_ms <= 1000, *seen)
        if gentle & {"split", "drain"}:
            expect("P60", "whole during a split or a drain", whole, *seen)
        if gentle & {"gateway", "field"}:
            expect("P26", "whole while a gateway is dead", whole, *seen)
    elif fault := history.lone_fault(t0, t1):
        check_lone_fault(search, fault, page, whole, seen)
        if number == 0 and status == 200 and server and in_force(fault)[0] < t0 and t1 < in_force(fault)[1]:
            check_majority(search, fault, page, seen)


def check_majority(search: Search, fault: Event, page: Page, seen: tuple[object, ...]) -> None:
    complete, hurt = page["answer"]["complete"], page["server"] in fault["servers"]
    if not hurt and fault["name"] in ("kill", "pause", *ISOLATING):
        search.expect("P136", "answers stay complete on the side of the majority", complete, *seen, fault["name"])
    elif hurt and fault["name"] in ISOLATING and page["t0"] > in_force(fault)[0] + 750 + SHARED_COUNT_MS:
        search.expect("P136", "no answer is complete on a server that is cut off", not complete, *seen)


def check_lone_fault(search: Search, fault: Event, page: Page, whole: object, seen: tuple[object, ...]) -> None:
    name, t0, hurt = fault["name"], page["t0"], page["server"] in fault["servers"]
    seen = *seen, name, fault["servers"], fault.get("peers"), round(t0 - fault["t0"])
    if name == "restart" and (not hurt or t0 < fault["t0"] - 50):
        search.expect("P57", "SIGTERM disturbs no search, and answers those under way", whole, *seen)
    elif name == "lose packets" and fault["percent"] <= 10:
        search.expect("P29", "whole while a server loses up to 10% of its packets", whole, *seen)
    elif name == "slow":
        search.expect("P170", "whole on every server while one is slow", whole, *seen)
    elif name == "kill two" and not hurt and fault["t0"] + 2000 < t0 < fault["t1"]:
        search.expect("P115", "whole 2 s after two servers die at once", whole, *seen)
    elif name == "kill all":
        listening = [
            e["t1"]
            for n in search.history.servers
            for e in [e for e in search.history.of("ready", server=n) if e["t0"] > fault["t1"] and e["status"] > 0][:1]
        ]
        if len(listening) == len(search.history.servers) and t0 > max(listening) + 10_000:
            search.expect("P52", "whole 10 s after all servers listen again", whole, *seen)
    elif len(fault["servers"]) == 1 and name != "lose packets" and t0 > fault["t0"] + 5000:
        if not hurt or name in ("cut from one", "cut from gateways"):
            search.expect("P29", "whole 5 s after the loss, pause or cut of another server", whole, *seen)
