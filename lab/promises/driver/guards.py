"""Requests that must be refused, and what must not be in any file."""

import glob
import gzip
import os
import secrets
from time import sleep

import city
from driver.api import Api
from driver.cluster import Cluster
from driver.jobs import insist
from driver.recorder import now
from events import Json

WATCH = "/v1/watch?kind=bike-dock&gte=1&lat=51.5&lon=-0.12&radius=300"
SEARCH = "/v1/search?kind=bike-dock&gte=1&mode=count"


def send_refused_requests(cluster: Cluster, api: Api) -> None:
    for n in cluster.servers:
        _ask_without_the_right(api, n)
        _send_bad_input(api, n)
    api.operate("POST", "/v1/sensors?dry_run=true", [{"id": "s2000", **city.new_row(city.STILL[0])}])
    _end_twin_keys(cluster, api)


def look_for_secrets(cluster: Cluster, api: Api) -> None:
    known = [secret.encode() for secret in (*cluster.all_tokens, *api.keys)]
    for pattern in "*.log", "backup*", "data?/**/*":
        for name in filter(os.path.isfile, glob.glob(f"{cluster.folder}/{pattern}", recursive=True)):
            with gzip.open(name) if name.endswith(".gz") else open(name, "rb") as file:
                data = file.read()
            api.save("file", name=name, secrets=sum(secret in data for secret in known), t0=now())


def look_for_failures(cluster: Cluster, api: Api) -> None:
    """A server carries on when its planner throws, so no client would notice."""
    for n in cluster.servers:
        with open(f"{cluster.folder}/s{n}.log") as log:
            api.save(
                "log", server=n, failures=[line for line in log if "failed, and is learnt again" in line], t0=now()
            )


def _ask_without_the_right(api: Api, server: int) -> None:
    callers: list[dict[str, str]] = [{"X-Api-Key": api.keys[0]}, {}]
    closed: list[tuple[str, str, Json | None]] = [
        ("GET", "/v1/status", None),
        ("GET", "/v1/keys", None),
        ("GET", "/v1/sensors", None),
        ("GET", "/v1/readings", None),
        ("PUT", "/v1/sensors/s2000", city.new_row(city.STILL[0])),
        ("DELETE", "/v1/sensors/s2000", None),
        ("POST", "/v1/splits", {}),
    ]
    for headers, request in [(who, request) for who in callers for request in closed] + [
        ({"X-Api-Key": "hbk_wrong"}, ("GET", SEARCH, None)),
        ({"Authorization": "Bearer x"}, closed[0]),
    ]:
        api.save("closed", request=request[:2], **api.http.call(*request, headers, server=server)[0])


def _send_bad_input(api: Api, server: int) -> None:
    row = city.new_row(city.STILL[0])
    requests: list[tuple[str, str, str, Json | None]] = [
        ("wait_ms", "GET", SEARCH + "&wait_ms=4001", None),
        ("colour", "GET", SEARCH + "&colour=red", None),
        ("gte", "GET", SEARCH + "&gte=2", None),
        ("lat", "PUT", "/v1/sensors/s2000", {**row, "lat": 91}),
        ("gateway", "PUT", "/v1/sensors/s2000", {**row, "gateway": "none"}),
        ("reads_per_hour", "PATCH", "/v1/sensors/s2000", {"reads_per_hour": 31}),
        ("max_age_s", "GET", WATCH + "&max_age_s=179", None),
        ("confidence", "GET", WATCH + "&confidence=1", None),
    ]
    for name, method, path, body in requests:
        api.save("bad input", parameter=name, **api.operate(method, path, body, server=server)[0])


def _end_twin_keys(cluster: Cluster, api: Api) -> None:
    """Two keys share a secret. One of them is revoked, or given a new secret."""
    quota: Json = {"queries_per_s": 100}
    for method, body in ("DELETE", None), ("PUT", {**quota, "new_secret": True}):
        path, secret = "/v1/keys/" + method.lower(), "hbk_" + secrets.token_urlsafe(32)
        for twin in path, path + "-twin":
            shared = {**quota, "proposed_secret": secret}
            insist(lambda: api.operate("PUT", twin, shared)[1], "adding a key", 5)
        sleep(1)
        insist(lambda: api.http.call("GET", SEARCH, None, {"X-Api-Key": secret})[1], "using a new key", 5)
        insist(lambda: api.operate(method, path, body)[1], "ending a key", 5)
        sleep(1)
        for n in cluster.servers:
            api.save("twin key", how=method, **api.http.call("GET", SEARCH, None, {"X-Api-Key": secret}, n)[0])
