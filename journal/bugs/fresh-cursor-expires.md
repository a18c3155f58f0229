# A `next` link that is seconds old gets a 410, once its listing's first page is five minutes old

An independent check found it on real processes, and `adb4a9b2:lab/bugs/searches/fresh_cursor_expires.py` shows it.

**Promise:** P12 (docs/apps/search.md, "Get every page": "A `next` normally works for five minutes or more"; docs/reference/guarantees.md, "Limits of promise 2"). No page says that the whole listing must end within five minutes.

**Steps:** one server, no fault. 400 docks. An app reads a page every 10 s. Just after its first page, the operator changes an attribute of 100 docks. With --control, nothing is changed.

**Expected:** every link works, since each is used 10 s after it was given. Got: 410 at about 310 s. So a reader that needs over five minutes never gets to the end, if such changes are usual.

**Cause:** TableCompaction keeps a dead slot for 300 s from its change (DEPARTURE_LIFE_NANOS). Every later cursor has the first page's pins, and serving a page renews nothing.

**How often:** every run.

**Fix.** Each later page that gives a cursor renews its pins. `PinRenewals` gathers them for a second, and sends them to every replica of the shards that are still to be listed. `TableCompaction` keeps what the earliest pin
of the last five minutes needs. It keeps nothing for over an hour, and a server that is short of heap still keeps only 10 s. The call is new, so it waits for cluster version 9.

**Options.** Renewing on the replica that serves the page would pass the script. But the next page may come from another replica, and a listing in cell order has not yet touched its later shards. A longer life for all records would multiply their heap.

**Test.** `SlowListingTest` reads a page every 295 s from three servers. It also shows that an abandoned listing expires, and so does one that is renewed for ever.

**Cost.** At most one small message a second between two servers. While a slow listing runs, what changes leave behind stays for up to an hour.
