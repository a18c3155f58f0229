# The ordinary pushes of 400 sources took all the memory for requests, and got a quiet app and `/metrics` refused with 429

**Found by** an independent check on real processes. `lab/bugs/limits/many_sources_take_all_memory.py` shows it. It broke P68: only callers over their share get a 429.

**How it showed.** 400 keys pushed 300 readings at a time to a server of 256 MB. An app with no other request under way had 37 of 56 searches refused, and `/metrics` 24 of 56.

**Cause.** In `ByteBudget` a caller had to leave free only a part of what it held itself. So a crowd of small callers left about one of their own requests free, and anything larger was refused. Many apps' searches or watches could do the same.

**Fix.** Callers are counted in three crowds: sources, apps' requests and watches. A caller must also leave free a part of what the rest of its crowd holds: 3/16 for pushes and small requests, 4/16 for large searches, 5/16 for watches and 2/16 for connections.
One that holds less than the rest do on average must leave less, in proportion. So a full crowd stops at about five sixths of what it could take. The rest serves the other crowds, the operator, `/metrics`, and its own modest members.

| Other option | Why not |
|---|---|
| A fixed amount that each caller is assured of, as for handlers | With 400 callers it would be some 40 kB, which is less than one search. |
| Only the rule on averages, with one crowd | The quiet app's search and `/metrics` are larger than one push, so they would still be refused. |
| Counting watches with their apps' requests | Others' watches could then refuse a watch's searches on an idle server, which would leave it blind. |

An app that holds more than its busy fellows do on average can still be refused while they fill the memory. It is then over its share.

**Test.** `ByteBudgetTest`. Seven of its eight cases fail without the rule. The script now gets 65 replies of 65 for each caller.

**Cost.** With more than three busy callers of one sort, a sixth to a quarter of the memory is kept from them. Each charge updates two more shared counters, which was not timed.
