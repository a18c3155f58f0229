"""Checks healing, status, readiness, refusals, keys and the guards on access."""

from checks.history import ISOLATING, History, in_force
from checks.verdict import Verdict
from events import Event, Json

HEAL_MS = 90_000
SIGNAL_MS = 500  # For a signal to reach its handler, and for a socket to close.
WAITS = {
    "copied back": "P53",
    "drained": "P59",
    "led after a recovery": "P61",
    "whole after a recovery": "P61",
    "led after a power cut": "P52",
    "led without a slow server": "P170",
    "merged": "P169",
    "created": "P50",
    "healthy after a restore": "P64",
    "led without a server that died under 10 s before a restart": "P54",
    "led without a server that died over 10 s before a restart": "P54",
}


def where(event: Event) -> Json:
    return {key: event[key] for key in ("op", "t0", "t1", "server", "status", "error") if key in event}


def check(history: History, verdict: Verdict) -> None:
    check_healing(history, verdict)
    check_stops(history, verdict)
    check_refusals(history, verdict)
    check_bystanders(history, verdict)
    check_status(history, verdict)
    check_readiness(history, verdict)
    check_access(history, verdict)


def check_healing(history: History, verdict: Verdict) -> None:
    for heal in history.of("heal"):
        verdict.expect(
            "P50", "healthy within 90 s of the last fault", heal["healed"] and heal["t1"] - heal["t0"] <= HEAL_MS, heal
        )
    verdict.expect(
        "P50",
        "the run reaches its end, and every reply can be read",
        not history.of("gave up") + history.of("exception"),
        history.of("gave up"),
        history.of("exception")[:2],
    )
    asked = history.of("needed an operator")
    verdict.expect("P50", "the metadata goes on without the operator", not asked, asked)
    for wait in history.of("wait"):
        verdict.expect(WAITS[wait["what"]], "groups get " + wait["what"], wait["held"], wait)
    for n in history.servers:
        steps = history.of("process", server=n)
        for step, following in zip(steps, steps[1:] + [{"did": "end"}]):
            if step["did"] in ("start", "CONT"):
                verdict.expect("P51", "no server stops unasked", following["did"] != "stopped unasked", following)
            if step["did"] == "TERM" and following["did"] == "exit":
                verdict.expect(
                    "P57", "SIGTERM ends a server within 15 s", following["t0"] - step["t0"] <= 15_000, step, following
                )


def check_stops(history: History, verdict: Verdict) -> None:
    """The 15 s are a notice of 7 s and a stop of 8 s, and neither may borrow from the other."""
    for e in history.of("notice"):
        if history.lone_fault(e["t0"], e["t1"]):
            noticed = 2000 - SIGNAL_MS <= e["t1"] - e["t0"] <= 7000 + SIGNAL_MS
            verdict.expect("P57", "a stopping server listens for 2 to 7 s more", noticed, e)
            for ready in history.of("ready", server=e["server"]):
                if e["t0"] + SIGNAL_MS < ready["t0"] < e["t1"]:
                    verdict.expect("P57", "it fails /readyz meanwhile", ready["status"] != 200, e, where(ready))
        for end in [end for end in history.of("process", did="exit", server=e["server"]) if end["t0"] >= e["t1"]][:1]:
            verdict.expect("P57", "it exits within 8 s of closing its port", end["t0"] - e["t1"] <= 8000, e, end)


def is_refused_after_pauses(history: History, write: Event) -> bool:
    """For a second after it wakes, a server cannot tell a new write from an abandoned one in its socket."""
    return (
        write["status"] == 503
        and "this server stalled" in str(write.get("error"))
        and any(
            write["server"] in fault["servers"] and 0 <= write["t0"] - fault["t1"] <= 1000
            for fault in history.of("fault", name="stutter") + history.of("fault", name="pause")
        )
    )


def check_refusals(history: History, verdict: Verdict) -> None:
    stuck = [f for f in history.of("fault", name="one dead")]
    for op in "write", "model", "key", "contacts", "status", "try-key":
        for e in history.of(op):
            verdict.expect("P48", "no other request gets a 500", e["status"] != 500, where(e))
            if e["status"] in (429, 503):
                verdict.expect("P47", "429 and 503 carry Retry-After", e["retry_after"], where(e))
            if history.is_up(e["server"], e["t0"], e["t1"]):
                verdict.expect(
                    "P27",
                    "any other request to a running server ends within 39 s",
                    e["t1"] - e["t0"] < 39_000,
                    where(e),
                )
            if (
                op == "write"
                and e["method"] != "POST"
                and any(f["t0"] + 5000 < e["t0"] < f["t1"] - 3000 for f in stuck)
            ):
                verdict.expect(
                    "P47",
                    "a write ends within 2 s while groups wait for a dead server",
                    e["t1"] - e["t0"] <= 2250,
                    where(e),
                )
            if op == "write" and history.is_calm(e["t0"], e["t1"]) and e["status"] != 0:
                held = e["status"] == 200 or is_refused_after_pauses(history, e)
                verdict.expect("P43", "a write succeeds outside faults", held, where(e))
    for e in history.of("log"):
        verdict.expect("P48", "no request makes a planner or a calibration fail", not e["failures"], e)
    for e in history.of("bad input"):
        named = (
            e["status"] == 400 and "problem+json" in e["content_type"] and e["error"].get("parameter") == e["parameter"]
        )
        verdict.expect("P48", "bad input is refused by name", named, e)


def check_bystanders(history: History, verdict: Verdict) -> None:
    for spell in history.of("bystanders"):
        verdict.expect("P62", "some searches and writes go on while a shard is lost", spell["ids"] and spell["queries"])
        for e in history.of("write"):
            if is_by_bystander(spell, e):
                verdict.expect("P62", "a write elsewhere succeeds all through a recovery", e["status"] == 200, where(e))


def is_by_bystander(spell: Event, write: Event) -> bool:
    return spell["t0"] <= write["t0"] <= spell["t1"] and write["rows"].keys() <= set(spell["ids"])


def check_status(history: History, verdict: Verdict) -> None:
    started = history.of("heal")[0]["t0"] if history.of("heal") else history.end
    for e in history.of("status"):
        t0, t1, reply = e["t0"], e["t1"], e["reply"]
        settled = history.is_up(e["server"], t0 - 10_000, t1) and t0 > started and t1 - t0 < 1900 or e["status"] == 200
        if settled and not any(
            f["name"] in ("wipe", "restore", "retire", "recovery", "shard loss")
            for f in history.faults_during(t0 - 60_000, t1)
        ):
            verdict.expect("P55", "status answers on a running server", e["status"] == 200, where(e))
        if not reply:
            continue
        if history.is_calm(t0, t1):
            alone = [group for group in reply["groups"] if len(group["members"]) < 2]
            verdict.expect("P88", "no split or new kind puts a group on one server", not alone, where(e), alone)
        if reply["health"] == "healthy":
            sound = all(group["leader"] and group["copies"] >= len(group["members"]) for group in reply["groups"])
            dead = [
                f["servers"]
                for f in history.faults_during(t0, t0)
                if f["name"] in ("kill", "pause", "stay dead", *ISOLATING)
                and in_force(f)[0] < t0
                and t1 < in_force(f)[1]
            ]
            verdict.expect(
                "P55",
                "healthy means that every server answers and every group is whole",
                sound and not dead,
                where(e),
                dead,
            )
        for fault in history.faults_during(t0, t0):
            if (
                fault["name"] == "gateway"
                and fault["t0"] + 15_000 < t0
                and t1 < fault["t1"]
                and history.is_calm(fault["t0"], t1)
            ):
                if not any(
                    f.get("gateway") == fault["gateway"]
                    for f in history.of("fault", name="paused gateway")
                    if f["t1"] > fault["t0"]
                ):
                    verdict.expect(
                        "P58",
                        "a silent gateway is named within 15 s",
                        fault["gateway"] in reply["silent_gateways"],
                        where(e),
                        fault,
                    )


def check_readiness(history: History, verdict: Verdict) -> None:
    isolations = [fault for fault in history.faults if fault["name"] in (*ISOLATING, "partition")]
    stuck = history.of("fault", name="one dead")
    for e in history.of("ready"):
        t0, t1, n = e["t0"], e["t1"], e["server"]
        if not history.is_up(n, t0 - 8200, t1):  # One that has just woken has had no time to notice a cut.
            continue
        if any(
            n in f["servers"] and len(f["servers"]) == 1 and f["t0"] + 8200 < t0 and t1 < f["t1"] - 200
            for f in isolations
        ):
            verdict.expect("P56", "/readyz fails within 8 s on a server that is cut off", e["status"] != 200, where(e))
        elif history.is_calm(t0, t1):
            verdict.expect("P56", "/readyz passes outside faults", e["status"] == 200, where(e))
        elif any(f["t0"] + 5000 < t0 and t1 < f["t1"] and n not in f["servers"] for f in stuck):
            verdict.expect("P56", "/readyz passes while a group is stuck", e["status"] == 200, where(e))


def check_access(history: History, verdict: Verdict) -> None:
    for e in history.of("try-key"):
        allowed = set(history.keys.possible(e["name"], e["t0"] - 1000, e["t1"]))
        if len(allowed) == 1 and e["status"] in (200, 401):
            right = (e["status"] == 200) == (allowed == {True})
            changed = max(v.start for v in history.keys.versions[e["name"]] if v.start <= e["t0"])
            if history.is_calm(e["t0"] - 1000, e["t1"]):
                verdict.expect(
                    "P69", "a new or revoked key applies within a second", right, e["name"], where(e), changed
                )
            elif any(changed + 5000 < end and start < e["t0"] for start, end in history.calms):
                verdict.expect(
                    "P69",
                    "a revocation that every server had heard stays in force",
                    right or allowed == {True},
                    e["name"],
                    where(e),
                    changed,
                )
    for e in history.of("closed"):
        verdict.expect("P70", "apps, strangers and wrong secrets are refused", e["status"] == 401, e)
    for e in history.of("closed", replaced_token=True):
        verdict.expect("P82", "a replaced token saves nothing, on any server", e["status"] == 401, e)
    for e in history.of("twin key"):
        verdict.expect("P87", "ending a key ends another with its secret", e["status"] == 401, e)
    for e in history.of("file"):
        verdict.expect("P71", "no log, data file or backup holds a secret", not e["secrets"], e)
