"""The gateways, kinds, keys and sensors that a run starts with."""

import city
from driver.api import Api
from driver.jobs import insist
from driver.network import FIELD, GATEWAY_PORT, address
from events import Row


def register(api: Api) -> tuple[dict[str, Row], list[str]]:
    """Fills a new cluster, and returns its rows and the apps' keys."""
    for n, gateway in enumerate(city.GATEWAYS):
        body = {"address": f"{address(FIELD)}:{GATEWAY_PORT + n}", "reads_per_s": city.GATEWAY_READS_PER_S}
        insist(lambda: api.operate("PUT", "/v1/gateways/" + gateway, body)[1], "adding a gateway")
    for kind in "dock-b", city.STORY_KIND, city.LOOKED_KIND, city.IGNORED_KIND:
        insist(lambda: api.operate("PUT", "/v1/kinds/" + kind, city.DOCK_B)[1], "adding a kind")
    keys = [
        insist(
            lambda: api.operate("PUT", f"/v1/keys/app{n}", {"queries_per_s": 5000, "new_secret": True})[1],
            "adding a key",
        )["secret"]
        for n in range(6)
    ]
    rows = {id: city.new_row(id) for id in city.EVERY}
    insist(lambda: api.load(rows, timeout_s=60), "registering")
    for count in 1, 2, 3:
        insist(lambda: api.operate("POST", "/v1/splits", {"count": count}, timeout_s=40)[1], "a split")
    return rows, keys
