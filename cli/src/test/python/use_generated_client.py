"""Uses a client that openapi-generator made from our OpenAPI file. The arguments are a server's URL and its token."""

import json
import sys
from datetime import datetime, timezone

import openapi_client as api


def main(url: str, token: str) -> None:
    client = api.ApiClient(api.Configuration(host=url, access_token=token))
    register(client)
    search(api.SearchApi(client))
    assert api.ClusterApi(client).get_status().health in ("healthy", "degraded")


def register(client: api.ApiClient) -> None:
    sensors = api.SensorsApi(client)
    dock: dict[str, object] = {"kind": "bike-dock", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}
    rows: list[dict[str, object]] = [
        {**dock, "id": "plain"},
        {**dock, "id": "unknown", "kind": "no-such-kind"},
        {**dock, "id": "covered", "attributes": {"roof": "yes"}},
    ]
    report = sensors.put_sensors([api.SensorInput.from_dict(row) for row in rows])
    assert report.created == 2, report

    reading = {"id": "covered", "value": 12, "taken_at": datetime.now(timezone.utc)}
    assert sensors.push_readings([api.PushedReading.from_dict(reading)]).created == 1
    assert sensors.get_sensor("covered").reading.value == 12
    assert sensors.get_estimate("covered", in_s=60).expected > 5


def search(searches: api.SearchApi) -> None:
    query = {"kind": "bike-dock", "gte": 5, "wait_ms": 0}
    covered = searches.search(**query, where=json.dumps({"roof": "yes"}))
    assert [row.id for row in covered.candidates] == ["covered"], covered

    collection = searches.search(**query, format="geojson")
    assert [feature.geometry.coordinates for feature in collection.features] == [[-0.12, 51.5]] * 2, collection

    route = {"intersects": {"type": "LineString", "coordinates": [[-0.13, 51.5], [-0.11, 51.5]]}, "buffer_m": 50}
    along = searches.search_shape(**query, search_shape=api.SearchShape.from_dict(route))
    assert along.counts.in_scope == 2, along


if __name__ == "__main__":
    main(*sys.argv[1:])
