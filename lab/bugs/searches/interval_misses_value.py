#!/usr/bin/env python3
"""The 90% interval can leave out most of the forecast, by the server's own account.

Promise: P120 (docs/reference/search-api.md: `low` and `high` are a 90% interval; openapi.yaml, `Estimate.coverage`:
"The least chance that the value is from low to high").

Steps: one server, no fault. Ask for a sensor's interval, and then for the probability of just that range.
1. A counter that stands at 12,345,678, and has gained 1 every ten minutes.
2. Humidity, of a kind from 0 to 100, that wanders between 94 and 100.
With --control, the counter stands at 45,678, and the humidity is 50 lower.

Expected: about 0.9 or more.
Got: 1. The estimate's `low`, `expected` and `high` are all 12,345,700, a range with a probability near 0. A search
has it right. 2. `high` is just under 100, in an estimate and in a search, though much of the forecast is at exactly
100.

Cause: 1. Estimates.shown rounds to six digits, to the nearest, where Quantiles.shown keeps whole numbers. 2.
Quantiles.greatestWith gives Sketch.edgeAt of the last point. That position was rounded on the Axis, so about half of
the time it stands for a value a little under the kind's `max`, where the forecast has all that would lie beyond.

How often: every run.
"""

import random

from common import CONTROL, Lone, push, run


def check():
    with Lone() as rig:
        rig.must("PUT", "/v1/kinds/counter", {"unit": "n", "family": "count", "min": 0, "max": 1e9})
        rig.must("PUT", "/v1/kinds/humidity", {"unit": "%", "family": "continuous", "min": 0, "max": 100})
        kinds = {"counter": "counter", **{f"humidity{i}": "humidity" for i in range(12)}}
        rig.must(
            "POST",
            "/v1/sensors",
            [{"id": id, "kind": kind, "reads_per_hour": 0, "lat": 51.5, "lon": -0.12} for id, kind in kinds.items()],
        )
        draw = random.Random(1)
        for back in range(60, -1, -1):
            values = {id: round(draw.uniform(94 if back else 99, 99.9) - 50 * CONTROL, 1) for id in kinds}
            push(rig, {**values, "counter": (45_678 if CONTROL else 12_345_678) - back}, ago=300 + 610 * back)
        broken = False
        for id in kinds:
            estimate = rig.must("GET", f"/v1/sensors/{id}/estimate")
            low, high = estimate["low"], estimate["high"]
            chance = rig.must("GET", f"/v1/sensors/{id}/estimate?gte={low}&lte={high}")["probability"]
            if chance < 0.8:
                broken = True
                print(
                    f"{id}: from {low} to {high}, with a stated coverage of {estimate['coverage']} and a probability of {chance}"
                )
    return broken


run(check)
