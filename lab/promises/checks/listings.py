"""Holds the sensors that a search lists and counts to the registry's history."""

import collections

import city
from checks.register import FOREVER
from checks.scope import in_boxes, owed, scope
from checks.search import Search
from events import Json

SHARED_COUNT_MS = 1050  # A count with no area may be a second old.


def check_scope(search: Search) -> None:
    history, expect, query, where = search.history, search.expect, search.query, search.where(search.first)
    shared_ms = SHARED_COUNT_MS if search.mode == "count" and not {"radius", "bbox", "shape"} & set(query) else 0
    t0, t1 = search.first["t0"] - shared_ms, search.first["t1"]
    must, may = scope(history, query, t0, t1)
    ids = [row["id"] for page in search.pages for row in page["rows"]]
    total, complete = search.pages[0]["counts"]["in_scope"], all(page["complete"] for page in search.pages)
    listed_all = search.mode == "reliable" and search.pages[-1]["next"] is None and "rejected" not in query
    dropped, strays = sorted(must - set(ids)) if listed_all else [], sorted(set(ids) - may)
    expect(
        "P8",
        "no sensor twice in a listing",
        len(ids) == len(set(ids)),
        where,
        complete,
        [id for id, times in collections.Counter(ids).items() if times > 1][:5],
    )
    expect(
        "P9",
        "a page that names an area is not complete",
        not any(p["complete"] and p["missing"] for p in search.pages),
        where,
    )
    if search.pages[0]["complete"] and search.mode != "top":
        check_beside_lost_shard(search, t0, total, ids if complete and listed_all else None)
    for restore in history.of("restored"):
        lost = max((e for e in history.of("recovered") if e["t1"] < restore["t0"]), key=lambda e: e["t1"], default=None)
        if lost and not restore["new_cluster"] and lost["t1"] < t0 and t1 < restore["t0"]:
            before = max(e["t0"] for e in history.of("loss") if e["t0"] < t0) - 1
            audit = next(e for e in history.of("audit", when="before a restore") if e["t0"] > before)
            absent = owed(history, query, t0, t1) - audit["found"].keys()
            gone = sorted(id for id in absent if None not in history.owed.possible(id, t0, max(t1, audit["t1"])))
            expect(
                "P62",
                "no answer that lacks a lost sensor is complete before the restore",
                not (gone and search.pages[0]["complete"]),
                where,
                gone[:5],
            )
        if (
            restore["new_cluster"]
            and restore["t0"] < t0
            and t1 < restore["t1"]
            and search.pages[0]["complete"]
            and search.mode != "top"
        ):
            after = scope(history, query, restore["t1"] + 1, restore["t1"] + 1)[0]
            expect(
                "P64",
                "an answer that is complete during a restore lacks nothing",
                total >= len(after),
                where,
                total,
                len(after),
            )
    if search.pages[0]["complete"] and search.mode != "top":
        expect(
            "P15",
            "in_scope is the size of the scope",
            len(must) <= total <= len(may),
            where,
            total,
            len(must),
            len(may),
        )
    if not complete:
        check_incomplete(search, dropped, strays, listed_all, where)
    elif search.mode != "count":
        promise, what = (
            ("P13", "a listing with `where`")
            if "where.zone" in query
            else ("P11", "a paged listing")
            if len(search.pages) > 1
            else ("P119", "an answer for a shape")
            if "shape" in query
            else (None, "an answer")
        )
        expect(promise or "P10", what + " has nothing out of scope", not strays, where, len(search.pages), strays[:5])
        if listed_all:
            expect(
                promise or "P2", what + " has every sensor in scope", not dropped, where, len(search.pages), dropped[:5]
            )
            expect("P14", "in_scope is the number of rows over all pages", total == len(ids), where, total, len(ids))


def check_beside_lost_shard(search: Search, t0: float, total: int, ids: list[str] | None) -> None:
    """The history lets any sensor be gone once a shard is lost, so P2 and P15 cannot see this."""
    for fault in search.history.of("fault", name="shard loss"):
        restored = next((e["t1"] for e in search.history.of("restored") if e["t0"] > fault["t0"]), FOREVER)
        if fault["t0"] < search.first["t0"] and search.first["t1"] < restored:
            kept = scope(search.history, search.query, fault["t0"], fault["t0"])[0] & city.UNCHANGED
            if search.history.is_before_restore(t0, search.first["t1"]):  # A restore undoes edits since its backup.
                kept |= owed(search.history, search.query, t0, search.first["t1"])
            search.expect(
                "P62",
                "from the loss to the restore's end, a complete answer lacks no sensor",
                total >= len(kept) and (ids is None or kept <= set(ids)),
                search.where(search.first),
                total,
                len(kept),
            )


def check_incomplete(search: Search, dropped: list[str], strays: list[str], listed_all: bool, where: Json) -> None:
    sensors, boxes = search.history.sensors, [box for page in search.pages for box in page["missing"]]
    t0, t1 = search.first["t0"], search.pages[-1]["t1"]
    pattern = "".join("c" if page["complete"] else "m" if page["missing"] else "i" for page in search.pages)
    search.expect("P9", "an incomplete listing names an area", boxes, where, pattern)
    if listed_all:
        hidden = [id for id in dropped if not any(row and in_boxes(boxes, row) for row in sensors.possible(id, t0, t1))]
        search.expect(
            "P9",
            "an incomplete listing lacks nothing outside `missing`",
            not hidden,
            where,
            pattern,
            hidden[:5],
            boxes[:4],
        )
    hidden = [id for id in strays if not any(in_boxes(boxes, row) for row in sensors.ever(id, t1))]
    search.expect(
        "P9", "an incomplete listing adds nothing outside `missing`", not hidden, where, pattern, hidden[:5], boxes[:4]
    )


def check_counts(search: Search) -> None:
    page, where = search.pages[0], search.where(search.first)
    counts = {key.replace("_", "-"): count for key, count in page["counts"].items() if key != "in_scope"}
    search.expect("P14", "the counts add up", sum(counts.values()) == page["counts"]["in_scope"], where, page["counts"])
    if search.mode != "count" and page["next"] is None:
        labels = collections.Counter(row["label"] for row in page["rows"])
        if "rejected" in search.query:
            labels["rejected"] = counts["rejected"]
        search.expect(
            "P14",
            "the counts equal the labels of a single page",
            labels == +collections.Counter(counts),
            where,
            page["complete"],
            counts,
            labels,
        )
    for page in search.pages:
        search.expect(
            "P14",
            "a page keeps to its limit",
            len(page["rows"]) <= search.query.get("limit", 10_000),
            search.where(page),
        )
        form = search.event.get("session") or search.query.get("format")
        if (
            form
            and page["complete"]
            and "rejected" not in search.query
            and search.mode == "reliable"
            and page["next"] is None
        ):
            search.expect(
                "P30",
                "GeoJSON, packed and binary answers hold all their rows",
                len(search.pages) > 1 or len(page["rows"]) == page["counts"]["in_scope"],
                where,
                form,
            )
