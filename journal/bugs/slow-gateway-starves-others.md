# A slow gateway kept a strict search from reading behind an idle one

**Found by** an independent check of labels: `lab/bugs/labels/slow_gateway_starves_others.py`.

**How it showed.** 1,000 docks were behind a gateway of two reads a second, and 20 behind an idle one. In ten strict searches, 16 of the 20 were never contacted.

**Cause.** A search asks a shard for at most 256 reads at a time, and took the first 256 of its scope. The slow gateway's sensors filled that list every time.

**Fix.** Gateways share a full list equally: a sensor takes the last place of the gateway that has the most. The same goes for reads that renew old evidence. We did not choose to skip refused sensors, since each new search would have to learn the refusals again.

**Cost.** A search that wants over 256 such reads of a shard now goes through its whole scope there. That was not measured.

**Test.** `FairTriesTest.gatewaysShareAFullListOfWantedReads`.
