#!/usr/bin/env python3
"""Samples that were polled less often at night are imported as a log of changes, and forecasts become far too sure.

Promises: P31 (probabilities hold within 3 points); P49 (an ambiguous file changes nothing).
Steps: 200 docks are busy by day and quiet at night. Import a week of polls, every 20 minutes by day and hourly at
night. Ask how likely each dock is to have the same count 10 minutes after its last poll.
Expected: 0.31, which is true, and which 0.3.0 gives. Got: "The bike-dock rows are a log of changes", and 0.77.
Such polls of New York's real docks give 0.80 for a true 0.49, and 26 of 59 predicted matches are wrong.
Cause: RowEvidence.showsLog holds if early rows differ more often than late ones (`excess`). Samples do that too,
where the poll is quicker in the hours when values move. With --control the nights are polled as the days are.
"""

import random
import time

from common import CONTROL, Lone, place, register, require, run, search

DAY_POLL, NIGHT_POLL, DAYS, AHEAD = 20, 20 if CONTROL else 60, 7, 10  # In minutes, but for DAYS.


def is_day(minute):
    """Minutes count from now, which is early afternoon where the docks are."""
    return (minute + 420) % 1440 < 780


def bikes(dice):
    count, by_minute = dice.randrange(31), {}
    for minute in range(-DAYS * 1440, 60):
        if dice.random() < (0.2 if is_day(minute) else 0.01):
            count = min(30, max(0, count + dice.choice((-1, 1))))
        by_minute[minute] = count
    return by_minute


def check():
    dice = random.Random(1)
    truth = {f"dock{n}": bikes(dice) for n in range(200)}
    polls = [minute for minute in range(-DAYS * 1440, 1) if minute % (DAY_POLL if is_day(minute) else NIGHT_POLL) == 0]
    with Lone() as rig:
        register(rig, [{"id": id, "kind": "bike-dock", "reads_per_hour": 0, **place(n)} for n, id in enumerate(truth)])
        now = int(time.time())
        with open(rig.folder + "/history.csv", "w") as file:
            file.write("id,time,value\n")
            file.writelines(f"{id},{now + 60 * minute},{truth[id][minute]}\n" for id in truth for minute in polls)
        code, said = rig.command("import", "history.csv", "--history")
        print(said)
        if code == 1 and "--rows" in said:
            return False  # A refusal keeps the promise.
        require(code == 0, "the import failed")
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(now + 60 * AHEAD))
        answers = {count: search(rig, f"kind=bike-dock&gte={count}&lte={count}&at={at}") for count in range(61)}
        rows = {id: answers[truth[id][0]][id] for id in truth}
        kept = {id for id in truth if truth[id][AHEAD] == truth[id][0]}
        stated = sum(row["probability"] for row in rows.values()) / len(rows)
        sure = {id for id in rows if rows[id]["label"] == "predicted-match"}
        print(
            f"The chance of the same count {AHEAD} minutes on is given as {stated:.2f}, and is {len(kept) / len(rows):.2f}."
        )
        print(f"Of {len(sure)} predicted matches, {len(sure - kept)} are wrong.")
        return stated - len(kept) / len(rows) > 0.25


run(check)
