"""Lies about any matches, groups, searches by id, own bounds and tiles."""

from collections.abc import Callable

import city
from checks.answers import still_verified
from checks.search import Search
from checks.shown import Shown
from checks.verdict import Verdict
from events import Event, Json, Row
from lies.catalog import first, lie, simple
from lies.patient import Patient

STRAY = {"id": "s7999", "label": "unchecked", "distance_m": 0}


def answer(patient: Patient, form: str, fits: Callable[[Json], object] = lambda answer: True) -> Json:
    def is_wanted(event: Event) -> object:
        page = event["pages"][0]
        return (
            page["answer"] and page["answer"]["complete"] and page["t0"] < patient.history.end and fits(page["answer"])
        )

    return patient.event("form", is_wanted, form=form)["pages"][0]["answer"]


def rows(patient: Patient, form: str) -> list[Row]:
    return answer(patient, form, lambda answer: answer["candidates"])["candidates"]


def group(patient: Patient) -> Json:
    return answer(patient, "groups", lambda answer: answer["groups"])["groups"][0]


@lie("P157", "any lists at most its limit, and none twice")
def repeated_match(patient: Patient) -> None:
    listed = rows(patient, "any")
    listed.append(listed[0])


@lie("P157", "any has its matches in order of distance")
def disorder(patient: Patient) -> None:
    def has_matches_apart(answer: Json) -> bool:
        return len({row["distance_m"] for row in answer["candidates"] if row["label"] != "unchecked"}) > 1

    answer(patient, "any", has_matches_apart)["candidates"].reverse()


lie("P157", "any has nothing out of scope")(lambda patient: rows(patient, "any").append(STRAY))
lie("P158", "the groups add up to the scope", "a group has its own sensors")(
    lambda patient: group(patient)["counts"].update(in_scope=9999)
)
lie("P158", "a group is complete exactly if its answer is")(lambda patient: group(patient).update(complete=False))
lie("P158", "a group's best row is its own")(lambda patient: group(patient)["best"].update(id=STRAY["id"]))
lie("P158", "a group's probability fits its sensors'")(
    lambda patient: group(patient).update(probability=0.9, expected_matches=0.5)
)
lie("P159", "each id is a row or unknown, once")(lambda patient: rows(patient, "by id").pop())
lie("P159", "a row by id is a registered sensor's")(lambda patient: rows(patient, "by id").append(STRAY))
lie("P159", "no registered sensor is unknown")(lambda patient: answer(patient, "by id").update(unknown=[city.HOT[0]]))


@lie("P160", "a sensor without a bound is unchecked")
def judged_without_a_bound(patient: Patient) -> None:
    def unbounded(answer: Json) -> list[Row]:
        ids = {id for id in city.UNCHANGED if city.level(id) == city.LEVELS[-1]}
        return [row for row in answer["candidates"] if row["id"] in ids]

    first(unbounded(answer(patient, "own bound", unbounded))).update(label="rejected", probability=0.01)


def after_verifying(patient: Patient) -> list[Row]:
    def fits(event: Event) -> object:
        search = Search(patient.history, Verdict(), Shown(Verdict()), event)
        return any(len(still_verified(search, page)) >= event["query"]["limit"] for page in search.pages)

    return patient.event("form", fits, form="any")["pages"][0]["answer"]["candidates"]


lie("P157", "any is no shorter than the matches just verified")(lambda patient: after_verifying(patient).pop())
lie("P157", "any looks at most slack_m past those")(lambda patient: after_verifying(patient)[-1].update(distance_m=300))


def points(patient: Patient) -> list[Row]:
    return patient.event("tile", lambda tile: tile.get("sensors"))["sensors"]


lie("P161", "a tile has a point for each sensor")(lambda patient: points(patient)[0].update(id=STRAY["id"]))
lie("P161", "no point is verified, or has a reading")(lambda patient: points(patient)[0].update(label="verified-match"))


def is_calm(patient: Patient, tile: Event) -> bool:
    return patient.history.is_calm(tile["t0"], tile["t1"])


simple("P161", "a tile is served outside faults", "tile", {"status": 503}, is_calm, status=200)
lie("P161", "a tile counts each sensor once", "a cell's labels add up")(
    lambda patient: patient.event("tile", lambda tile: tile["cells"])["cells"][0].update(in_scope=99_999)
)
