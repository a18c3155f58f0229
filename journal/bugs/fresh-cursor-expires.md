# A `next` link that is seconds old gets a 410, once its listing's first page is five minutes old (open)

An independent check found it on real processes, and `lab/bugs/searches/fresh_cursor_expires.py` shows it. The cause comes from reading the code.

**Promise:** P12 (docs/apps/search.md, "Get every page": "A `next` normally works for five minutes or more"; docs/reference/guarantees.md, "Limits of promise 2"). No page says that the whole listing must end within five minutes.

**Steps:** one server, no fault. 400 docks. An app reads a page every 10 s. Just after its first page, the operator changes an attribute of 100 docks. With --control, nothing is changed.

**Expected:** every link works, since each is used 10 s after it was given. Got: 410 at about 310 s. So a reader that needs over five minutes never gets to the end, if such changes are usual.

**Cause:** TableCompaction keeps a dead slot for 300 s from its change (DEPARTURE_LIFE_NANOS). Every later cursor has the first page's pins, and serving a page renews nothing.

**How often:** every run.

**What was tried.** No fix yet. The script is expected to fail.
