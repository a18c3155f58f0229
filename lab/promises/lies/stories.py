"""Lies about how the stories ended. Each is what a server that broke the rule would show."""

from checks.stories import ENDINGS, is_judged
from lies.catalog import simple

WRONG: dict[str, object] = {
    "bad watches": [400, 200, 400],
    "repeated ticket": [200, 412, 409],
    "unknown ticket": [400, 200],
    "shares": [409, True, 200, 200],
    "shared reports": 200,
    "late push": 1,
    "push from before a closure": None,
    "push from a former place": [1, 2],
    "push from before a removal": [1, 2],
    "correction": 1,
    "bad lines": [[2, 3, 4, 5], 3],
    "brief change": False,
    "bad forms": [400, 400, 200, 400],
    "second creation": 200,
    "needless finalizing": 1,
    "wrong number of rows": [1, 200, 404],
    "bad row": [0, 200, 404],
    "column of URLs": {"colour": "red", "url": "http://127.0.0.1/imported"},
    "large requests": [414, 431, 200, 400],
    "bad shapes": [400, 400, 200, 400, 200],
    "exit codes": [0, 1, 1],
    "health metric": [True, True],
}
for name, (promise, rule, _) in ENDINGS.items():
    simple(
        promise, rule, "story", {"outcome": WRONG[name]}, lambda patient, e: is_judged(patient.history, e), name=name
    )
