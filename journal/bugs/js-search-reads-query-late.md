# The JavaScript client answered for another place

**How it showed.** An independent check of the clients found it (`adb4a9b2:lab/bugs/clients/js_search_reads_query_late.py`). An app changed one query object between three calls of `search`, and got three complete answers for the last city.

**Cause.** The path was made from the caller's object at each try, which is after the first `await`. Later pages and `Delivery` read it later still.

**Fix.** `search`, `pages` and `watch` copy the query at the call. `pages` was a generator, whose body starts only at the first `next`, so it now copies before it makes one. `structuredClone` was passed over, since it throws on the proxies that Vue and MobX hand out.

The Java client's `Query` and shapes are immutable, and its lists are encoded at the call. But `pushLines` and `restoreSensors` kept the caller's array, so a buffer that was filled again was acknowledged with other readings in it. They now copy it.

**Test.** "a query counts as it was at the call" in `client.test.js`, and `ReusedBufferTest`.
