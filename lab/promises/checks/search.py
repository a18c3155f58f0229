"""A recorded search, in the form that its checks read."""

from datetime import datetime

from checks.history import History
from checks.shown import Shown
from checks.verdict import Verdict
from events import Event, Json, Page, Row


def unix_ms(text: str) -> float:
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000


def rows_of(answer: Json) -> list[Row]:
    """Every row of a page, with the rejected ones labelled as such."""
    candidates = (
        answer["candidates"]
        if "candidates" in answer
        else [
            {**feature["properties"], **(dict(zip(("lon", "lat"), feature["geometry"]["coordinates"])))}
            for feature in answer["features"]
        ]
    )
    return candidates + [{**row, "label": "rejected"} for row in answer.get("rejected", ())]


class Search:
    """One search with all its pages."""

    def __init__(self, history: History, verdict: Verdict, shown: Shown, event: Event) -> None:
        self.history, self.expect, self.shown, self.event = history, verdict.expect, shown, event
        self.verdict = verdict
        self.query, self.first = event["query"], event["pages"][0]
        self.mode = self.query.get("mode", "reliable")
        self.wait_ms = self.query.get("wait_ms", 0 if self.mode == "count" else 1000)
        self.pages: list[Page] = [
            {**page, **page["answer"], "rows": rows_of(page["answer"])} for page in event["pages"] if page["answer"]
        ]

    def where(self, page: Page) -> Json:
        number = next(i for i, other in enumerate(self.event["pages"]) if other["t0"] == page["t0"])
        return {
            "t0": page["t0"],
            "t1": page["t1"],
            "server": page["server"] or self.event["session"],
            "page": number + 1,
            "relayed": page.get("relayed", False),
            "query": self.query,
        }
