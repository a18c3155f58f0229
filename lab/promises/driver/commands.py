"""Stories that need the operator's commands, or every server. They are told once, on a healthy cluster."""

import re
from collections.abc import Callable

import city
from driver.api import Api, sensor_path
from driver.cluster import Cluster
from driver.recorder import now

CSV = f"""id,kind,lat,lon,reads_per_hour,url,colour
imported,{city.STORY_KIND},51.5,-0.12,0,http://127.0.0.1/imported,red
placeless,{city.STORY_KIND},,,0,http://127.0.0.1/placeless,red
"""


def try_commands(cluster: Cluster, api: Api) -> None:
    def run(*words: str) -> int | None:
        cluster.command(*words)
        return cluster.code

    def load(*options: str) -> object:
        code = run("import", "two-rows.csv", *options)
        return [code, *(api.operate("GET", sensor_path(id))[0]["status"] for id in ("imported", "placeless"))]

    def health_series() -> object:
        pages = "\n".join(api.operate("GET", "/metrics", server=n)[1] or "" for n in cluster.servers)
        return [float(value) in (0, 1, 2) for value in re.findall(r"^harbinger_cluster_health\S* (\S+)", pages, re.M)]

    with open(cluster.folder + "/two-rows.csv", "w") as file:
        file.write(CSV)
    stories: dict[str, Callable[[], object]] = {
        "wrong number of rows": lambda: load("--expect-rows", "5"),
        "bad row": load,
        "column of URLs": lambda: (api.operate("GET", sensor_path("imported"))[1] or {}).get("attributes"),
        "exit codes": lambda: [run("settings"), run("sensors", "show", "never-registered"), run("status", "--colour")],
        "needless finalizing": lambda: run("upgrade", "finalize"),
        "health metric": health_series,
    }
    for name, story in stories.items():
        t0 = now()
        api.save("story", name=name, outcome=story(), t0=t0, t1=now())
    api.operate("DELETE", sensor_path("imported"))
