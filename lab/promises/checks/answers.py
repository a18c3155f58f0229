"""Runs all the checks of one search. Those of the answer as a whole are here."""

import city
from checks.listings import SHARED_COUNT_MS, check_counts, check_scope
from checks.recoveries import check_source
from checks.register import FOREVER
from checks.rows import FRESH_MS, ROUNDING_MS, check_row
from checks.scope import MARGIN_M, in_range, scope
from checks.search import Search, unix_ms
from checks.service import check_service
from events import Page


def check(search: Search) -> None:
    for number, page in enumerate(search.event["pages"]):
        check_service(search, number, page)
    if not search.pages:
        return
    check_scope(search)
    check_counts(search)
    if "session" not in search.event:
        check_counted(search)
    elif search.pages[0]["complete"]:
        ids = [row["id"] for row in search.pages[0]["rows"]]
        check_source(search.history, search.verdict, ids, search.first["t0"], search.first["t1"])
    if "in_s" in search.query or "at" in search.query:
        check_later_time(search)
    if search.mode == "top":
        check_ranking(search)
    for page in search.pages:
        where = search.where(page)
        for row in page["rows"]:
            check_row(search, page, row, where)


def check_ranking(search: Search) -> None:
    page, where = search.pages[0], search.where(search.first)
    rows = page["rows"]
    rank = "along_m" if search.query.get("shape", {}).get("buffer_m") else "distance_m"
    if rank == "distance_m" and ("radius" not in search.query or not all(rank in row for row in rows)):
        return
    ordered = next((i for i in range(1, len(rows)) if rows[i][rank] < rows[i - 1][rank]), len(rows))
    likely = all(row["label"] != "predicted-match" or row["probability"] >= 0.5 for row in rows)
    search.expect(
        "P16",
        "top has likely matches, nearest first, and then only unchecked ones",
        likely and all(row["label"] == "unchecked" for row in rows[ordered:]),
        where,
        rows,
    )
    for id, meters in still_verified(search, page).items():
        if len(rows) < search.query["limit"] or meters < max(row["distance_m"] for row in rows) - MARGIN_M:
            listed = id in [row["id"] for row in rows]
            search.expect("P17", "top has each nearer sensor that was just verified", listed, where, id, rows)


def still_verified(search: Search, page: Page) -> dict[str, float]:
    """The distance of each match that the search before this one verified, and that has not changed since."""
    found = {}
    for id, seq, until in search.event.get("known_verified", ()) if page["complete"] else ():
        versions = search.history.sensors.possible(id, until - 10_000, page["t1"])
        last = search.history.last_evidence(id, page["t1"])
        if until > page["t1"] and len(versions) == 1 and versions[0] and last and last.seq == seq:
            found[id] = city.meters(search.query["lat"], search.query["lon"], versions[0]["lat"], versions[0]["lon"])
    return found


def check_later_time(search: Search) -> None:
    first, query = search.first, search.query
    if "at" in query:
        earliest = latest = unix_ms(query["at"])
    else:
        earliest, latest = (first[end] + 1000 * query["in_s"] for end in ("t0", "t1"))
    for page in search.pages:
        named = page["answer"].get("forecast_for")
        right = named and earliest - ROUNDING_MS <= unix_ms(named) <= latest + ROUNDING_MS
        same = named == first["answer"].get("forecast_for")
        search.expect("P96", "every page is for the later time asked about", right and same, search.where(page), named)
        verified = page["answer"]["counts"]["verified_match"] or any(
            row["label"] == "verified-match" for row in page["rows"]
        )
        search.expect("P96", "nothing is verified for a later time", not verified, search.where(page))


def check_counted(search: Search) -> None:
    """No row names the verified matches that are only counted. So enough sensors must have had such a reading."""
    history, page = search.history, search.pages[0]
    listed = {row["id"] for row in page["rows"] if row["label"] == "verified-match"}
    if (counted := page["counts"]["verified_match"] - len(listed)) > 0:
        oldest = (
            max(page["t0"] + page.get("counted_for_ms", FOREVER), unix_ms(page["sent_at"])) - FRESH_MS - ROUNDING_MS
        )
        fresh = {
            id
            for id in scope(history, search.query, page["t0"] - SHARED_COUNT_MS, page["t1"])[1] - listed
            for c in history.contacts.get(id, ())
            if oldest <= c.time <= page["t1"] and c.outcome == "reading" and in_range(search.query, c.value)
        }
        seen = search.where(page), counted, len(fresh), page.get("counted_for_ms")
        search.expect("P83", "counted matches have readings that last for counted_for_ms", counted <= len(fresh), *seen)
