"""Lies about recoveries and generations."""

from checks.recoveries import OUTDATED
from lies.catalog import calm, first, lie, simple
from lies.patient import Patient

simple("P81", "a plain recovery of a healthy cluster forces nothing", "needless recovery", {"generation": "0.1"})
simple(
    "P81", "it is refused if the absent server may hold the last writes", "plain recovery", {"done": True}, needed=True
)
simple("P81", "a plain recovery after a power cut forces nothing", "plain recovery", {"generations": ["0.1", "0.2"]})
simple("P141", "lost servers that start again wait until they are told to go on", "old cluster serves", {"told": False})
simple("P141", "until then they save nothing and call no answer complete", "old cluster asked", {"served": True})
simple("P61", "a recovery of the metadata turns the keys off", "key after a recovery", {"status": 200}, confirmed=False)
simple(
    "P61", "a key that is confirmed works with its old secret", "key after a recovery", {"status": 401}, confirmed=True
)
for what, (promise, rule, _) in OUTDATED.items():
    simple(promise, rule, "outdated", {"status": 200}, what=what)
simple(
    "P62",
    "the restore of a rescue succeeds unless sensors are missing from it",
    "rescue restored",
    {"said_to_be_whole": True, "lacks_sensors": True},
)
simple("P84", "a lost server that returns sets its data aside", "set aside", {"files": 0})
simple("P85", "backup and export are refused while sensors are missing", "copy with a hole", {"done": True})
simple("P94", "nothing else changes the generation", "status", {"generation": "0.1"}, calm, status=200)
simple("P94", "the old cluster states a lower generation", "old answer", {"generation": "0.1"})
simple("P95", "gateways read nothing for the old cluster", "old answer", {"counts": {"verified_match": 1}})


@lie("P94", "a forced recovery raises the generation")
def keep_the_generation(patient: Patient) -> None:
    first(patient.history.of("recovered"))
    patient.events = [{**e, "generation": "0.1"} if e["op"] == "status" else e for e in patient.events]


@lie("P95", "the Java client takes nothing from the old cluster")
def answer_from_old_data(patient: Patient) -> None:
    spell, loss = first(patient.history.of("two clusters")), first(patient.history.of("loss"))
    _, page = patient.search(lambda query, page: page["t1"] < loss["t0"], java=True)
    page.update(t0=spell["t0"] + 10, t1=spell["t0"] + 20)
