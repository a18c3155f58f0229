# Free docks and e-bikes from a feed

## The problem

A rider who wants to return a bike could only ask for "fewer bikes than capacity". A trial of 0.4.0 gave that 0.98 at a station that was full of broken bikes, and 0.99 at one that took no returns. GBFS has the right count, and a flag for it.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Where do the counts go? | Several values in one sensor, or a sensor for each | A sensor for each. Forecasts, pushes and searches then need no change. It costs three times the sensors and lines. |
| How are they named? | A suffix, as in `7-docks`, or a mark in front, as in `docks:7` | In front. `--id-prefix docks:` then names them in a file of past readings, with no new option. A station whose own id begins with a mark is refused. |
| What is a station that takes no returns? | A count of 0, or out of service | Out of service. A 0 would teach the model that the station filled up at once, and an import of past readings already takes `is_returning` so. |
| Which kind? | One kind with an attribute, or a kind for each | A kind for each. With one, a search for bikes that forgot the filter would find empty docks. They are not built in, since a new built-in kind would need a change of the cluster's version. The gateway and the import add them. |
| When is `station` set? | Always, or only with `--counts` | Only with counts other than the default, so that an upgraded gateway rewrites no sensor and no attribute of the operator's. |

**E-bikes.** The standard's way needs a third file, `vehicle_types`. It is fetched only once a station has typed vehicles, and its failure holds up no other count. Three extensions are read too, which are spelt as in public programs that read the feeds of Paris and Buenos Aires, or as we remember those of North America.
No live feed was tried. A missing count, an unknown type or a list that does not add up leaves the sensor unchecked, since "no e-bikes" would be a confident wrong answer.

**One set of dating rules.** Each count has its own `StationReadings`, over the same parsed file, so every rule on stale and misdated copies holds for each with no new case. A parsed station keeps only the members of the chosen counts.
Otherwise two entries for one station that differed only in their docks would have become a conflict for users who follow only bikes.

## At the limit

A made-up feed of 50,000 stations, each with three types of vehicle, became 150,000 sensors in 35 s on one server and busy shared cores. The gateway had the manual's 400 MB of heap. The half of the stations that took no returns were all rejected for docks.
