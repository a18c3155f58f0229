"""Checks the answers of driver/forms.py. Their rows and their service get the checks of any search."""

import collections
import contextlib
import copy

import city
from checks.answers import check_counted, still_verified
from checks.history import History
from checks.listings import check_counts, check_scope
from checks.rows import check_row
from checks.scope import MARGIN_M, scope
from checks.search import Search
from checks.service import check_service
from checks.shown import Shown
from checks.verdict import Verdict
from events import Event, Json, Page, Row

ROUNDING = 0.002  # Of a probability, or a sum of them.


def check(history: History, verdict: Verdict, shown: Shown, event: Event) -> None:
    reply = event["pages"][0]
    if reply["answer"] and "groups" in reply["answer"]:
        best = [group["best"] for group in reply["answer"]["groups"]]
        reply = {**reply, "answer": {**reply["answer"], "candidates": best}}
    search = Search(history, verdict, shown, {**event, "pages": [reply]})
    check_service(search, 0, reply)
    for page in search.pages:
        CHECKS[event["form"]](search, page, search.where(page))


def _check_row_by(search: Search, page: Page, row: Row, where: Json, **own: object) -> None:
    alone = copy.copy(search)
    alone.query = {**search.query, **own}
    check_row(alone, page, row, where)


def _versions(search: Search, page: Page, id: str) -> list[Row | None]:
    return search.history.sensors.possible(id, page["t0"], page["t1"])


def check_any(search: Search, page: Page, where: Json) -> None:
    ids = [row["id"] for row in page["rows"]]
    once = len(set(ids)) == len(ids) <= search.query["limit"]
    search.expect("P157", "any lists at most its limit, and none twice", once, where, ids)
    if page["complete"]:
        strays = set(ids) - scope(search.history, search.query, page["t0"], page["t1"])[1]
        search.expect("P157", "any has nothing out of scope", not strays, where, strays)
    meters = [row["distance_m"] for row in page["rows"] if row["label"] != "unchecked"]
    search.expect("P157", "any has its matches in order of distance", meters == sorted(meters), where, meters)
    if known := sorted(still_verified(search, page).values())[: search.query["limit"]]:
        seen = where, known, page["rows"]
        search.expect("P157", "any is no shorter than the matches just verified", len(ids) >= len(known), *seen)
        if len(known) == search.query["limit"]:
            near = all(row["distance_m"] <= known[-1] + search.query["slack_m"] + MARGIN_M for row in page["rows"])
            search.expect("P157", "any looks at most slack_m past those", near, *seen)
    for row in page["rows"]:
        check_row(search, page, row, where)


def check_groups(search: Search, page: Page, where: Json) -> None:
    groups = page["groups"]
    sizes = {group["key"]: group["counts"]["in_scope"] for group in groups}
    once = len(sizes) == len(groups) and sum(sizes.values()) == page["counts"]["in_scope"]
    search.expect("P158", "the groups add up to the scope", once, where, sizes, page["counts"])
    alike = all(group["complete"] == page["complete"] for group in groups)
    search.expect("P158", "a group is complete exactly if its answer is", alike, where)
    for zone in {*"abc", *sizes} if page["complete"] else ():
        must, may = scope(search.history, {**search.query, "where.zone": zone}, page["t0"], page["t1"])
        seen = where, zone, sizes.get(zone), len(must), len(may)
        search.expect("P158", "a group has its own sensors", len(must) <= sizes.get(zone, 0) <= len(may), *seen)
        for group in (group for group in groups if group["key"] == zone):
            search.expect("P158", "a group's best row is its own", group["best"]["id"] in may, where, group)
    for group in groups:
        check_chance(search, group, where)
        check_row(search, page, group["best"], where)
    check_counted(search)


def check_chance(search: Search, group: Json, where: Json) -> None:
    """These bounds hold however the sensors depend on each other."""
    if group["probability"] is not None:
        at_least = search.query["at_least"]
        least = (group["best"]["probability"] or 0) if at_least == 1 else 0
        # An unchecked sensor may be one whose forecast does not count. Beside that, a figure under 0.5 is null.
        least = min(least, 0.5) if group["best"]["label"] == "unchecked" else least
        fits = least - ROUNDING <= group["probability"] <= group["expected_matches"] / at_least + ROUNDING
        search.expect("P158", "a group's probability fits its sensors'", fits, where, group)


def check_by_id(search: Search, page: Page, where: Json) -> None:
    least = {sensor["id"]: sensor["gte"] for sensor in search.event["sensors"]}
    unknown = page.get("unknown", [])
    told = collections.Counter([row["id"] for row in page["rows"]] + unknown)
    asked = collections.Counter(least.keys())
    once = told == asked if page["complete"] else told <= asked
    search.expect("P159", "each id is a row or unknown, once", once, where, told - asked, asked - told)
    # The history lets any sensor be gone once a shard is lost, but these are never removed.
    kept = city.UNCHANGED if search.history.is_before_restore(page["t0"], page["t1"]) else set()
    denied = [id for id in unknown if id in kept or None not in _versions(search, page, id)]
    search.expect("P159", "no registered sensor is unknown", not denied, where, denied)
    for row in page["rows"]:
        kinds = {version["kind"] for version in _versions(search, page, row["id"]) if version}
        if page["complete"]:
            search.expect("P159", "a row by id is a registered sensor's", kinds, where, row)
        if row["id"] in least:
            kind = max(kinds or city.KINDS, key=city.MAX_AGE_S.__getitem__)
            _check_row_by(search, page, row, where, gte=least[row["id"]], kind=kind)
    check_counts(search)


def _level(version: Row) -> float | None:
    with contextlib.suppress(KeyError, ValueError):
        return float(version["attributes"]["level"])
    return None


def check_own_bound(search: Search, page: Page, where: Json) -> None:
    check_scope(search)
    check_counts(search)
    for row in page["rows"] if page["complete"] else ():
        levels = {_level(version) for version in _versions(search, page, row["id"]) if version}
        if levels == {None}:
            unjudged = row["label"] == "unchecked" and row["probability"] is None
            search.expect("P160", "a sensor without a bound is unchecked", unjudged, where, row)
        elif len(levels) == 1:
            _check_row_by(search, page, row, where, gte=levels.pop())


CHECKS = {"any": check_any, "groups": check_groups, "by id": check_by_id, "own bound": check_own_bound}
