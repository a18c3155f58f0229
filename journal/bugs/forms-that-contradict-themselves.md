# Three answers that contradicted themselves

**Fixed.** All three were **found by** an independent check of the searches.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A row was a match by its new bound of 0.1 m, and showed its old one of 5 m. | A page judges an edited sensor as it is now, and shows the attributes that put it in scope. | If its range has changed, the row has the new attributes. If those no longer pass `where`, it has left the listing, and is unchecked. | `JudgedInputsTest` |
| A warning denied an attribute that most sensors in the area had. | The shard looked for the key only among the sensors that passed `where`. | If a key is not among those, it looks at the whole area. | `BruteForceTest` |
| A tile counted 790 sensors and had no points. | Its shared count was older than its listing, which had found over 800. | The cells then come from the listing, which is read to its end. | `TileRouteTest` |

**Cost.** A search with a misspelt key and a filter visits its area twice.
