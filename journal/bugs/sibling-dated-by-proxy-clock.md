# A proxy's clock dated siblings' values

**Found by** an independent check of the clients and connectors: `lab/bugs/connectors/sibling_dated_by_proxy_clock.py`.

**How it showed.** Behind an nginx that was an hour slow, fresh values were dropped as old.

**Cause.** The gateway took `Date` for the cluster's time, and nginx replaces that header.

**Fix.** The time comes in `Harbinger-Time`. Without it, as from 0.3.0, the gateway keeps its own dates.

**Test.** `PushDateTest`.
