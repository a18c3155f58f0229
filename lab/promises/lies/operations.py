"""Lies about operations."""

from checks.operations import WAITS, is_by_bystander
from events import Event
from lies.catalog import FAR, calm, first, lie, simple
from lies.patient import NoMaterial, Patient

REFUSED = {"status": 503, "retry_after": None}
simple("P43", "a write succeeds outside faults", "write", REFUSED, calm, status=200)
simple("P62", "some searches and writes go on while a shard is lost", "bystanders", {"ids": []})
simple(
    "P62",
    "a write elsewhere succeeds all through a recovery",
    "write",
    REFUSED,
    lambda patient, e: is_by_bystander(first(patient.history.of("bystanders")), e),
    status=200,
)
simple("P47", "429 and 503 carry Retry-After", "write", REFUSED, status=200)
simple("P48", "no other request gets a 500", "write", {"status": 500}, status=200)
simple("P48", "bad input is refused by name", "bad input", {"error": {}})
simple("P48", "no request makes a planner or a calibration fail", "log", {"failures": ["planner"]})
simple("P50", "healthy within 90 s of the last fault", "heal", {"t0": 0}, healed=True)
simple(
    "P55",
    "status answers on a running server",
    "status",
    REFUSED,
    lambda patient, e: (
        patient.history.is_up(e["server"], e["t0"] - 10_000, e["t1"])
        and calm(patient, e)
        and not patient.history.faults_during(e["t0"] - 60_000, e["t1"])
    ),
)
simple(
    "P56",
    "/readyz passes outside faults",
    "ready",
    {"status": 503},
    lambda patient, e: calm(patient, e) and patient.history.is_up(e["server"], e["t0"] - 8200, e["t1"]),
)
simple(
    "P56",
    "/readyz passes while a group is stuck",
    "ready",
    {"status": 503},
    lambda patient, e: (
        patient.history.is_up(e["server"], e["t0"] - 8200, e["t1"])
        and any(f["t0"] + 5000 < e["t0"] < f["t1"] - 1000 for f in patient.history.of("fault", name="one dead"))
    ),
    status=200,
)
simple(
    "P56",
    "/readyz fails within 8 s on a server that is cut off",
    "ready",
    {"status": 200},
    lambda patient, e: any(
        f["servers"] == [e["server"]] and f["t0"] + 8200 < e["t0"] < f["t1"] - 500
        for f in patient.history.of("fault", name="cut off")
    ),
    status=503,
)
simple("P61", "a recovery succeeds at the first try", "recovered", {"tries": 2}, tries=1)
simple(
    "P69",
    "a new or revoked key applies within a second",
    "try-key",
    {"status": 200},
    lambda patient, e: (
        calm(patient, e) and set(patient.history.keys.possible(e["name"], e["t0"] - 1000, e["t1"])) == {None}
    ),
    status=401,
)
simple("P70", "apps, strangers and wrong secrets are refused", "closed", {"status": 200})
simple("P82", "a replaced token saves nothing, on any server", "closed", {"status": 200}, replaced_token=True)
simple("P87", "ending a key ends another with its secret", "twin key", {"status": 200})
simple(
    "P88",
    "no split or new kind puts a group on one server",
    "status",
    {"reply": {"health": "degraded", "groups": [{"members": ["s1"]}], "silent_gateways": []}},
    calm,
    status=200,
)
simple("P71", "no log, data file or backup holds a secret", "file", {"secrets": 1})
for what in "names a server that answers", "leaves out a silent server":
    simple("P61", "a recovery is refused if it " + what, "wrong recovery", {"status": 200}, what=what)
for what, promise in WAITS.items():
    simple(promise, "groups get " + what, "wait", {"held": False}, what=what, held=True)


@lie("P50", "the run reaches its end, and every reply can be read")
def give_up(patient: Patient) -> None:
    patient.events.append({"op": "gave up", "t0": FAR})


@lie("P50", "the metadata goes on without the operator")
def ask_operator(patient: Patient) -> None:
    if patient.history.of("needed an operator"):
        raise NoMaterial
    patient.events.append({"op": "needed an operator", "t0": FAR})


@lie("P51", "no server stops unasked")
def crash(patient: Patient) -> None:
    patient.event("process", did="KILL")["did"] = "stopped unasked"


@lie("P57", "SIGTERM ends a server within 15 s")
def slow_exit(patient: Patient) -> None:
    term = first(patient.history.of("process", did="TERM"))
    patient.events += [{**term, "t0": FAR}, {**term, "did": "exit", "t0": FAR + 15_100}]


@lie("P27", "any other request to a running server ends within 39 s")
def hang(patient: Patient) -> None:
    event = patient.event("contacts", lambda e: patient.history.is_up(e["server"], e["t0"], e["t0"] + 40_000))
    event["t1"] = event["t0"] + 40_000


@lie("P47", "a write ends within 2 s while groups wait for a dead server")
def slow_refusal(patient: Patient) -> None:
    fault = first(fault for fault in patient.history.of("fault", name="one dead") if fault["t1"] - fault["t0"] > 9000)
    patient.event("write", method="PUT").update(t0=fault["t0"] + 5100, t1=fault["t0"] + 7500)


@lie("P55", "healthy means that every server answers and every group is whole")
def healthy_without_a_leader(patient: Patient) -> None:
    patient.event("status", lambda e: e["reply"] and e["reply"]["health"] == "healthy")["reply"]["groups"][0][
        "leader"
    ] = ""


@lie("P58", "a silent gateway is named within 15 s")
def overlook_a_gateway(patient: Patient) -> None:
    def late(e: Event) -> bool:
        return any(
            f["t0"] + 15_000 < e["t0"] and e["t1"] < f["t1"] and patient.history.is_calm(f["t0"], e["t1"])
            for f in patient.history.of("fault", name="gateway")
        )

    patient.event("status", late, status=200)["reply"]["silent_gateways"] = []


@lie("P69", "a revocation that every server had heard stays in force")
def revive_keys(patient: Patient) -> None:
    patient.events = [{**e, "status": 200} if e["op"] == "try-key" else e for e in patient.events]


def lone_notice(patient: Patient) -> Event:
    return patient.event("notice", lambda e: patient.history.lone_fault(e["t0"], e["t1"]))


@lie("P57", "a stopping server listens for 2 to 7 s more")
def stop_without_notice(patient: Patient) -> None:
    notice = lone_notice(patient)
    patient.events.append({**notice, "t1": notice["t0"] + 1400})


@lie("P57", "it fails /readyz meanwhile")
def ready_while_stopping(patient: Patient) -> None:
    notice = lone_notice(patient)
    patient.events.append({**notice, "op": "ready", "status": 200, "t0": notice["t1"] - 10})


@lie("P57", "it exits within 8 s of closing its port")
def linger(patient: Patient) -> None:
    notice = {**first(patient.history.of("notice")), "t0": FAR, "t1": FAR + 2000}
    patient.events += [notice, {"op": "process", "did": "exit", "server": notice["server"], "t0": FAR + 10_100}]
