# A new server stopped a cluster that had been recovered with credentials

**How it showed.** An independent check of the operator's tools found it (`lab/bugs/recovery/new_server_stops_recovered_cluster.py`). A lost server booted, and an empty one sided with it against the serving survivor.

**Cause.** [The lost server took the recovery for void](lost-servers-stop-advised-recovery.md), so it kept its data, and a tie among seeds goes against a recovery.

**Fix.** That of the other bug. The lost server now sets its data aside when it first hears the survivor.

**Test.** The same case of `RivalHistoriesTest`. The script holds.
