#!/usr/bin/env python3
"""A history file with several quantities for each sensor is learnt as one, if the column that tells them apart is
called _field or key.

Page: docs/reference/import-formats.md: a column such as `parameter` that differs within a kind needs --where or
--ignore-column. "What an import cannot detect" does not list this case.

Steps: A CSV as InfluxDB 2 exports it has a gauge's level, 0.4 m, and its battery, 3.6 V, which the gauge sends at other
times. The column _field tells them apart. It is imported with --history and no other option.

Expected: The import asks for --where, or at least the gauge is not taken to be in flood.

Got: Exit code 0, "0 refused", and the gauge is a predicted-match for 2 m or more.

Cause: The words of QUANTITY in Qualifiers lack "field" and "key", and a column with any other name is only listed under
"Other columns".

With --control, the column is called parameter. Exits with 1 while the fault is there, 0 when it is not, and 2 if the
set-up failed.
"""

import sys
import time

import rig

CONTROL = "--control" in sys.argv


def iso(seconds, offset="Z", hours=0):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds + hours * 3600)) + offset


def row(r, id, query="kind=bike-dock&gte=5"):
    """A sensor's row in a search."""
    answer = r.must("GET", "/v1/search?" + query)
    rows = answer["candidates"] + [{"label": "rejected", **other} for other in answer["rejected"]]
    return next((found for found in rows if found["id"] == id), {"label": "absent"})


def load(r, text, *options):
    with open(r.folder + "/input.csv", "w", encoding="utf-8", newline="") as file:
        file.write(text)
    return r.command("import", "input.csv", "--refused", "refused.csv", *options)


def register(r, kind, places):
    """`places` gives the longitude and latitude of each id."""
    r.command("gateways", "put", "g")
    rows = "".join(f"{id},{lat},{lon},0\n" for id, (lon, lat) in places.items())
    code, said = load(r, "id,lat,lon,reads_per_hour\n" + rows, "--kind", kind, "--gateway", "g")
    assert code == 0, said


def check(r):
    register(r, "river-gauge", {"weir": (-0.12, 51.5)})
    now = time.time()
    text = (
        "#group,false,false,false,false,true,true,true\r\n#datatype,string,long,dateTime:RFC3339,double,string,string,string\r\n"
        f"#default,_result,,,,,,\r\n,result,table,_time,_value,{'parameter' if CONTROL else '_field'},_measurement,sensor_id\r\n"
    )
    text += "".join(f",,0,{iso(now - 5 - 3600 * n)},3.6,battery,gauges,weir\r\n" for n in range(24))
    text += "".join(f",,1,{iso(now - 300 - 600 * n)},0.4,level,gauges,weir\r\n" for n in range(144))
    code, said = load(r, text, "--history")
    gauge = row(r, "weir", "kind=river-gauge&gte=2")
    print(f"Exit code {code}: {said}\nAt 2 m or more: {gauge}")
    return code != 0 or gauge["label"] == "rejected"


class OneServer(rig.Rig):
    def create(self):
        self.start(1)
        rig.until(lambda: self.call("GET", "/v1/status")[0], "the server")
        self.command("create")
        self.heal()


if __name__ == "__main__":
    try:
        with OneServer(1, heap="500m") as cluster:
            held = check(cluster)
    except Exception as failure:
        print("The set-up failed:", repr(failure))
        sys.exit(2)
    print("Held." if held else "BROKEN.")
    sys.exit(0 if held else 1)
