# A backlog filled the heap

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_crash_loop_on_backlog.py`.

**How it showed.** 2,500 frames of 200 kB ended the bridge at every start.

**Cause.** The library kept each payload until its acknowledgement.

**Fix.** Only readings are queued, and the queue has a bound. See [the subscriber](../mqtt-subscriber.md).

**Test.** `PushQueueTest.aFullQueueHoldsItsSourceBackUntilItDrainsOrTheSourceStartsAgain`.
