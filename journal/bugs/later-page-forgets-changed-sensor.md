# If a sensor's attribute changes between two pages, the later page forgets all that is known of it

An independent check found it on real processes, and `lab/bugs/searches/later_page_forgets_changed_sensor.py` shows it.

**Promise:** P11 (docs/reference/guarantees.md: later pages list the sensors "with current labels"), P18 and P25 (a sensor that is out of service has probability 0 and matches nothing; null is for one of which nothing is known), and P93 (docs/apps/gis.md: `out_of_service` is "whether the sensor or the operator has said so").

**Steps:** one server, no fault. Six docks have 15 bikes, and the operator has marked six others as out of service. Take the first page of a search, and of the OGC layer. Set an attribute that neither filters by, on every dock. Take the other pages. With --control, the docks' names are changed instead.

**Expected:** six predicted matches and six rejected docks, and in the layer six with `out_of_service: true`. Got: every dock on a later page is `unchecked`, with a null probability, no reading and the reason `no-model` ("It has never been read"). The layer says `out_of_service: false` for the closed docks, and has no value for the others.

**Cause:** Registrar.place gives the sensor a new slot, and the cursor finds the old one. Verdicts.giveOne makes every retired slot unchecked with NaN, without a look at the live slot or at the flags. Feature.of derives `out_of_service` from a probability of 0. journal/bugs/later-page-stale-label.md names the unchecked label as a cost, but no page for users does.

**How often:** every run.

**Fix.** `ChangedSensors` finds the present slot of each retired one on a page, by one pass over the slots that were placed since the pin. The sensor is labelled from that, and listed with the place and attributes
that put it in scope, since the page's order rests on those. It must be within 10 m of the listed place, or the reading is no evidence there. It must also be inside the area, since a lease proves nothing about the rest.

**Options.** A link from each retired slot to its successor would have to survive snapshots and splits, and would take heap for every change. The pass costs nothing unless a page has a retired slot.

**Test.** `LaterPageLabelsTest`, with two changes in a row, small moves and a split.

**What stays.** A sensor that has been removed since the first page, or has gone over 10 m or to another shard, is unchecked at its listed place. A layer shows it with no values, and not as out of service.
