# A flood in London was forecast in Rome

**Found by** an independent check of labels: `adb4a9b2:lab/bugs/labels/flood_spreads_to_far_city.py`.

**How it showed.** London's 135 gauges rose. All 30 in Rome became matches at 0.996, against their own readings of two minutes before.

**Cause.** Districts were divided by number alone, so the two cities were one district.

**Fix.** From cluster version 9 on, a district that is over 200 km wide along any axis is cut in the middle. One that already exists is drawn again at its next reading, if it has a sensor over 350 km from its centre.
The width is a judgement of how far one storm reaches, and was not measured. Two towns that are nearer than that can still share a district, but [not a sure flood](flood-spreads-to-next-town.md). A fleet that is thinly spread over the world then had many small districts, which [missed wide floods](wide-flood-rejects-sparse-gauges.md).

**Test.** `FarCitiesTest`.
