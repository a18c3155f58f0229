"""Holds each row of an answer to its sensor's registration and contacts."""

import city
import shapes
from checks.register import FOREVER
from checks.scope import MARGIN_M, in_range, is_at
from checks.search import Search, unix_ms
from events import Json, Page, Row

FRESH_MS = 5000
ROUNDING_MS = 3
DATING_MS = 1500  # A reading may be dated by its reply.
IN_TRANSIT_MS = 250  # For the clients that have no `sent_at`, and whose clock is read a little late.
MISSES = "request-lost", "reply-lost", "silent"
_MODELS = set(city.MODELS)


def check_row(search: Search, page: Page, row: Row, where: Json) -> None:
    id, label = row["id"], row["label"]
    if "reading" in row and id not in _MODELS:
        search.shown.note(id, row["reading"], page, search.event.get("session"), row if page["complete"] else None)
    if label == "verified-match":
        check_verified(search, page, row, where)
    if "probability" in row:
        check_probability(search, row, where)
    if "expected" in row:
        check_interval(search, row, where)
    versions = search.history.sensors.possible(id, search.first["t0"], page["t1"])
    if page["complete"]:
        check_registration(search, row, [version for version in versions if version], where)
    if id in _MODELS:
        return
    if label in ("predicted-match", "rejected") and not any(v and v["out_of_service"] for v in versions):
        check_forecast(search, page, row, where)
    if "age_s" in row and row["age_s"] is not None:
        last = search.history.last_evidence(id, page["t1"])
        search.expect(
            "P23",
            "age_s is not younger than the last evidence",
            last and page["t0"] - last.time <= (row["age_s"] + 1) * 1000 + DATING_MS,
            where,
            row,
            last,
        )


def check_verified(search: Search, page: Page, row: Row, where: Json) -> None:
    reading = row.get("reading")
    if reading:
        contact = next(iter(search.history.by_seq.get((row["id"], reading["seq"]), ())), None)
        search.expect(
            "P7", "only the reply to a probe verifies", contact and contact.outcome == "reading", where, row, contact
        )
    else:
        contact = search.history.last_evidence(row["id"], page["t1"], ("reading",))
    real = contact and contact.outcome == "reading" and (not reading or contact.value == reading["value"])
    search.expect(
        "P1",
        "a verified match has a real reading in range",
        contact and real and in_range(search.query, contact.value),
        where,
        row,
        contact,
    )
    if not contact:
        return
    limit = contact.time + FRESH_MS + ROUNDING_MS
    if page["server"] is None:
        search.expect(
            "P73", "the Java client delivers no verified row over 5 s old", page["t1"] <= limit, where, row, contact
        )
        return
    search.expect(
        "P1",
        "it is at most 5 s old at sent_at",
        max(page["t0"], unix_ms(page["sent_at"])) <= limit,
        where,
        row,
        contact,
    )
    search.expect(
        "P6",
        "verified_for_ms ends within 5 s of the reading",
        page["t0"] + row.get("verified_for_ms", FOREVER) <= limit,
        where,
        row,
        contact,
    )
    if search.history.is_up(page["server"], page["t0"], page["t1"]):
        search.expect(
            "P1",
            "it is at most 5.25 s old on arrival from a server that did not pause",
            page["t1"] <= limit + IN_TRANSIT_MS,
            where,
            page["sent_at"],
            row,
            contact,
        )


def check_probability(search: Search, row: Row, where: Json) -> None:
    p, confidence, reject_below = (
        row["probability"],
        search.query.get("confidence", 0.9),
        search.query.get("reject_below", 0.1),
    )
    if row["label"] == "predicted-match":
        fits = p is not None and confidence < 1 and p >= confidence - 1e-6
    elif row["label"] == "rejected":
        fits = p is not None and p < reject_below
    else:
        fits = row["label"] == "verified-match" or row["label"] == "unchecked" and bool(row.get("reason"))
    search.expect("P18", "label, reason and probability fit the query", fits and (p is None or 0 <= p < 1), where, row)


def check_interval(search: Search, row: Row, where: Json) -> None:
    values = row["expected"], row["low"], row["high"]
    if row["probability"] in (0, None):  # It is out of service, or has no evidence.
        fits = values == (None, None, None)
    else:
        fits = None not in values and row["low"] <= row["high"]
    search.expect("P120", "a row has an interval exactly if it has a forecast", fits, where, row)


def check_registration(search: Search, row: Row, versions: list[Row], where: Json) -> None:
    if not versions:
        return  # check_scope has it.
    if "lat" in row:
        own = any(is_at(v, row) for v in versions)
        true = (
            "distance_m" not in row
            or abs(city.meters(search.query["lat"], search.query["lon"], row["lat"], row["lon"]) - row["distance_m"])
            < MARGIN_M
        )
        if search.query.get("shape", {}).get("buffer_m"):
            true = "along_m" in row and shapes.has_true_along(search.query["shape"], row)
        search.expect("P24", "a row has its sensor's place and distance", own and true, where, row, versions)
    if "name" in row:
        own = any(
            v["name"] == row["name"] and row.get("attributes", v["attributes"]) == v["attributes"] for v in versions
        )
        search.expect("P24", "a row has its sensor's name and attributes", own, where, row, versions)
    if all(v["out_of_service"] for v in versions) and "probability" in row:
        search.expect(
            "P25",
            "a sensor that is out of service matches nothing",
            row["label"] != "verified-match" and not row["probability"],
            where,
            row,
        )


def check_forecast(search: Search, page: Page, row: Row, where: Json) -> None:
    """The row is predicted or rejected, so it needs evidence."""
    history, query, id = search.history, search.query, row["id"]
    last = history.last_evidence(id, page["t1"])
    age_ms = page["t0"] - last.time if last else FOREVER
    if query.get("confidence") == 1 and search.wait_ms > 0:
        fresh = history.last_evidence(id, page["t1"], ("reading",))
        search.expect(
            "P19",
            "confidence=1 rejects only on a reading of the last 5 s, and predicts nothing",
            fresh
            and page["t0"] - fresh.time <= FRESH_MS + ROUNDING_MS
            and not in_range(query, fresh.value)
            and row["label"] == "rejected",
            where,
            row,
            fresh,
            last,
        )
    if "max_age_s" in query:
        search.expect(
            "P20",
            "a search's max_age_s holds",
            age_ms <= query["max_age_s"] * 1000 + DATING_MS,
            where,
            row,
            last,
            age_ms,
        )
    else:
        search.expect(
            "P20",
            "a kind's max_age_s holds",
            age_ms <= city.MAX_AGE_S[query["kind"]] * 1000 + DATING_MS,
            where,
            row,
            last,
            age_ms,
        )
    if id in city.UNCHANGED and last:
        misses = [
            c
            for c in history.contacts[id][-40:]
            if last.time < c.time < page["t0"] - 5000
            and c.outcome in MISSES
            and history.is_calm(c.time - 3000, c.time + 5000)
            and not any(f["name"] in ("gateway", "field") for f in history.faults_during(c.time - 3000, c.time + 5000))
        ]
        search.expect(
            "P21",
            "a sensor with two misses in a row is unchecked",
            len(misses) < 2 or history.was_lost(last.time, page["t1"]),
            where,
            row,
            misses,
        )
