"""Lies about answers."""

from typing import Any

import city
from events import Event, Json, Page, Query, Row
from lies.catalog import Lie, first, is_predicted, is_verified, lie
from lies.patient import Patient


@lie("P1", "a verified match has a real reading in range")
def out_of_range(patient: Patient) -> None:
    query, _, row = patient.row(is_verified)
    query["gt"] = row["reading"]["value"]


@lie("P1", "it is at most 5 s old at sent_at", "it is at most 5.25 s old on arrival from a server that did not pause")
def old_reading(patient: Patient, **how: Any) -> None:
    _, page, row = patient.row(is_verified, **how)
    patient.change_contact(row, time=int(page["t0"] - 5300))


lie("P73", "the Java client delivers no verified row over 5 s old")(lambda patient: old_reading(patient, java=True))
lie("P6", "verified_for_ms ends within 5 s of the reading")(
    lambda patient: patient.row(is_verified)[2].update(verified_for_ms=9100)
)
lie("P7", "only the reply to a probe verifies")(
    lambda patient: patient.change_contact(patient.row(is_verified)[2], outcome="report")
)


def drop(where: bool = False, **how: Any) -> Lie:
    def plant(patient: Patient) -> None:
        _, page, row = patient.row(lambda row: True, lambda query: ("where.zone" in query) == where, **how)
        page["answer"]["candidates"].remove(row)

    return plant


def add_stray(where: bool = False, **how: Any) -> Lie:
    def plant(patient: Patient) -> None:
        _, page, row = patient.row(lambda row: True, lambda query: ("where.zone" in query) == where, **how)
        page["answer"]["candidates"].append({"id": "s7999", "label": "unchecked"})

    return plant


lie("P2", "an answer has every sensor in scope")(drop())
lie("P11", "a paged listing has every sensor in scope")(drop(paged=True))
lie("P13", "a listing with `where` has every sensor in scope")(drop(where=True, paged=True))
lie("P14", "in_scope is the number of rows over all pages", "the counts equal the labels of a single page")(drop())
lie("P30", "GeoJSON, packed and binary answers hold all their rows")(drop(java=True))
lie("P10", "an answer has nothing out of scope")(add_stray())
lie("P11", "a paged listing has nothing out of scope")(add_stray(paged=True))
lie("P13", "a listing with `where` has nothing out of scope")(add_stray(where=True, paged=True))
lie("P9", "a page that names an area is not complete")(
    lambda patient: patient.search()[1]["answer"]["missing"].append([0, 0, 1, 1])
)
lie("P9", "an incomplete listing names an area")(lambda patient: patient.search()[1]["answer"].update(complete=False))
lie("P14", "a page keeps to its limit")(lambda patient: patient.search(paged=True)[0]["query"].update(limit=1))


@lie("P8", "no sensor twice in a listing")
def repeat_on_next_page(patient: Patient) -> None:
    event, page = patient.search(lambda query, page: page["answer"]["candidates"], paged=True)
    event["pages"][1]["answer"]["candidates"].append(page["answer"]["candidates"][0])


@lie(
    "P9",
    "an incomplete listing lacks nothing outside `missing`",
    "an incomplete listing adds nothing outside `missing`",
)
def hide_behind_missing(patient: Patient) -> None:
    _, page, row = patient.row(lambda row: True)
    page["answer"].update(complete=False, missing=[[0, 0, 1, 1]])
    row["id"] = "s7999"


@lie("P14", "the counts add up")
@lie("P15", "in_scope is the size of the scope")
def miscount(patient: Patient) -> None:
    patient.search(mode="count")[1]["answer"]["counts"]["in_scope"] += 1000


@lie("P16", "top has likely matches, nearest first, and then only unchecked ones")
def misrank(patient: Patient) -> None:
    def fits(_: Query, page: Page) -> object:
        rows = page["answer"]["candidates"]
        return len(rows) > 2 and "distance_m" in rows[0] and rows[0]["label"] != "unchecked"

    patient.search(fits, mode="top")[1]["answer"]["candidates"].reverse()


@lie("P17", "top has each nearer sensor that was just verified")
def skip_nearer(patient: Patient) -> None:
    def fits(event: Event) -> object:
        page = event["pages"][0]
        return page["answer"] and any(
            id in city.UNCHANGED and until > page["t1"] for id, _, until in event.get("known_verified", ())
        )

    patient.event("search", fits)["pages"][0]["answer"]["candidates"].clear()


def later_answer(patient: Patient) -> Json:
    event = patient.event("search", lambda event: "in_s" in event["query"] and event["pages"][0].get("answer"))
    return event["pages"][0]["answer"]


lie("P96", "every page is for the later time asked about")(
    lambda patient: later_answer(patient).update(forecast_for="2020-01-01T00:00:00.000Z")
)
lie("P96", "nothing is verified for a later time")(
    lambda patient: later_answer(patient)["counts"].update(verified_match=1)
)
lie("P18", "label, reason and probability fit the query")(
    lambda patient: patient.row(is_predicted)[2].update(probability=0.3)
)
lie("P24", "a row has its sensor's place and distance")(
    lambda patient: patient.row(lambda row: "lat" in row)[2].update(lat=51.0)
)
lie("P24", "a row has its sensor's name and attributes")(
    lambda patient: patient.row(lambda row: "name" in row)[2].update(name="x")
)
lie("P23", "age_s is not younger than the last evidence")(
    lambda patient: patient.row(lambda row: row.get("age_s", 0) > 9)[2].update(age_s=0)
)


@lie("P19", "confidence=1 rejects only on a reading of the last 5 s, and predicts nothing")
def predict_under_confidence_1(patient: Patient) -> None:
    patient.row(is_predicted, lambda query: query.get("reject_below") != 0)[0].update(confidence=1, wait_ms=1000)


@lie("P20", "a search's max_age_s holds")
def too_old(patient: Patient) -> None:
    patient.row(lambda row: is_predicted(row) and row.get("age_s", 0) > 20)[0]["max_age_s"] = 6


@lie("P20", "a kind's max_age_s holds")
def unread_for_hours(patient: Patient) -> None:
    id = patient.row(is_predicted, lambda query: "max_age_s" not in query)[2]["id"]
    patient.contacts = [c._replace(time=c.time - 20_000_000) if c.sensor == id else c for c in patient.contacts]


@lie("P21", "a sensor with two misses in a row is unchecked")
def predict_the_silent(patient: Patient) -> None:
    def fits(query: Query, page: Page) -> object:
        t0 = page["t0"]
        return (
            patient.history.is_calm(t0 - 10_000, t0 + 100)
            and not patient.history.faults_during(t0 - 10_000, t0 + 100)
            and rows(page)
        )

    def rows(page: Page) -> list[Row]:
        return [
            row
            for row in page["answer"]["candidates"]
            if is_predicted(row)
            and row["id"] in city.UNCHANGED
            and row.get("age_s", 0) > 20
            and not patient.history.was_lost(page["t0"] - row["age_s"] * 1000 - 2000, page["t1"])
        ]

    _, page = patient.search(fits)
    patient.add_contacts(rows(page)[0]["id"], [page["t0"] - 6000, page["t0"] - 5500], "silent")


@lie("P25", "a sensor that is out of service matches nothing")
def match_out_of_service(patient: Patient) -> None:
    id = patient.row(is_predicted)[2]["id"]
    patient.event("write", lambda event: id in event["rows"], status=200)["rows"][id]["out_of_service"] = True
    for audit in patient.history.of("audit", when="after a restore"):
        patient.event("audit", t0=audit["t0"])["found"][id]["out_of_service"] = True


@lie("P62", "no answer that lacks a lost sensor is complete before the restore")
def complete_without_a_shard(patient: Patient) -> None:
    """The only sensor in scope is one of those that are edited."""
    t0 = first(patient.history.of("restored", new_cluster=False))["t0"]
    id, row = first(
        (id, rows[0])
        for id in city.CHURN
        if len(rows := patient.history.owed.possible(id, t0 - 20, t0 - 10)) == 1 and rows[0]
    )
    event, page = patient.search(lambda query, page: "radius" in query)
    event["query"] = city.query_at(row)
    page.update(t0=t0 - 20, t1=t0 - 10)
    patient.event("audit", when="before a restore")["found"].pop(id, None)


@lie("P62", "from the loss to the restore's end, a complete answer lacks no sensor")
def complete_during_recovery(patient: Patient) -> None:
    t0 = first(patient.history.of("fault", name="shard loss"))["t0"]
    _, page, row = patient.row(lambda row: True)
    page.update(t0=t0 + 10_000, t1=t0 + 10_010)
    page["answer"]["candidates"].remove(row)


@lie("P62", "an answer elsewhere is complete all through a recovery")
def incomplete_elsewhere(patient: Patient) -> None:
    def is_complete(event: Event) -> object:
        return (event["pages"][0]["answer"] or {}).get("complete")

    patient.event("search", is_complete, bystander=True)["pages"][0]["answer"]["complete"] = False


@lie("P64", "an answer that is complete during a restore lacks nothing")
def complete_during_restore(patient: Patient) -> None:
    t0 = first(patient.history.of("restored", new_cluster=True))["t0"]
    page = patient.row(lambda row: True)[1]
    page.update(t0=t0 + 10, t1=t0 + 20)
    page["answer"]["counts"]["in_scope"] = 0


@lie("P83", "counted matches have readings that last for counted_for_ms")
def count_for_too_long(patient: Patient) -> None:
    event = patient.event("search", lambda event: "counted_for_ms" in (event["pages"][0]["answer"] or ()))
    event["pages"][0]["answer"]["counted_for_ms"] = 20_000


@lie("P120", "a row has an interval exactly if it has a forecast")
def drop_an_interval(patient: Patient) -> None:
    patient.row(is_predicted)[2].update(expected=None, low=None, high=None)


@lie("P119", "an answer for a shape has every sensor in scope", "an answer for a shape has nothing out of scope")
def swap_a_sensor_of_a_shape(patient: Patient) -> None:
    patient.row(lambda row: True, lambda query: "where.zone" not in query, shape=True)[2]["id"] = city.ABANDONED[0]
