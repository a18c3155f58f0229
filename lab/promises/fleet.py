"""The sensors that `--fleet` adds to the city: those behind the reference gateway, and those that push."""

from events import Json, Row

READ_KIND, PLANNED_KIND, PUSHED_KIND, BEATING_KIND, CELLULAR_KIND = "meter", "shelf", "uplink", "beat", "cell"
HEARTBEAT_S, BEATING_MAX_AGE_S = 30, 10
KIND: Json = {"unit": "items", "family": "continuous", "min": 0, "max": 1_000_000, "fault_codes": []}
KINDS = {
    READ_KIND: KIND,
    PUSHED_KIND: KIND,
    PLANNED_KIND: {**KIND, "family": "count", "max": 1000},
    BEATING_KIND: {**KIND, "max_age_s": BEATING_MAX_AGE_S},
    CELLULAR_KIND: KIND,
}
GATEWAYS = "reference", "http", "mqtt", "gbfs"

# A device's name begins with the way in which it answers. Only `fresh` may verify.
REPLIES = "fresh", "aged", "timed", "cached", "undeclared", "closed", "failing", "redirecting", "mute"
SINGLE = [f"{reply}-{n}" for reply in REPLIES for n in range(4)]

# Each device has more sensors than shares. With one read an hour for each, its budget is spent within a minute.
SHARED = {f"shared-{n}": [f"shared-{n}-{member}" for member in range(40)] for n in range(4)}

# The first sensor of a pair has the device's whole budget. The second learns only from the replies to the first.
PAIRS = {f"pair-{n}": [f"pair-{n}-read", f"pair-{n}-taught"] for n in range(6)}

# Apps ask whether these are at 5 or more. Steady ones stay far from that, and wavering ones keep crossing it.
PLANNED = [f"{habit}-{n}" for habit in ("steady", "wavering") for n in range(20)]

PUSHED = [f"http-{n}" for n in range(40)]
PUBLISHED = [f"mqtt-{n}" for n in range(600)]  # So many that a lost message is not soon hidden by its sensor's next.
STATIONS = [f"gbfs-{n}" for n in range(5)]

# These have a heartbeat. Tardy ones miss it, and the pushes of unnamed ones name no source.
BEATING = [f"{habit}-{n}" for habit, count in (("beating", 20), ("tardy", 3), ("unnamed", 3)) for n in range(count)]

# LwM2M devices. Sleepers listen for 10 s after each wake-up.
LISTENERS, SLEEPERS = [f"listener-{n}" for n in range(3)], [f"sleeper-{n}" for n in range(6)]
DAILY_LIMITS = {"listener-0": 2, "sleeper-0": 1, "sleeper-1": 240}

DEVICE_OF = {id: id for id in SINGLE + PLANNED} | {id: name for name, ids in (SHARED | PAIRS).items() for id in ids}


def row(id: str) -> Row:
    group, place = id.split("-")[0], {"lat": 51.5, "lon": -0.12}
    if group in GATEWAYS:
        return {**place, "kind": PUSHED_KIND, "gateway": group, "reads_per_hour": 0}
    if id in BEATING:
        return {**place, "kind": BEATING_KIND, "gateway": "http", "reads_per_hour": 0, "heartbeat_s": HEARTBEAT_S}
    if id in LISTENERS + SLEEPERS:
        reach = "on-wake" if id in SLEEPERS else "always"
        own = {"reach": reach, "reads_per_day": DAILY_LIMITS.get(id, 0), "attributes": {"reach": reach}}
        return {**place, "kind": CELLULAR_KIND, "gateway": "reference", **own}
    read: Row = {**place, "kind": PLANNED_KIND if id in PLANNED else READ_KIND, "gateway": "reference"}
    if id.endswith("taught"):
        return {**read, "kind": PUSHED_KIND, "device": DEVICE_OF[id], "reads_per_hour": 0}
    if DEVICE_OF[id] != id:
        return {**read, "device": DEVICE_OF[id], "reads_per_hour": 1 if group == "shared" else 30}
    return read
