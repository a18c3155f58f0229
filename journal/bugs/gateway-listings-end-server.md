# Many simultaneous listings of gateways by the operator end a server with an OutOfMemoryError (open)

An independent check found it on real processes, and `lab/bugs/limits/gateway_listings_end_server.py` shows it. The cause comes from reading the code.

**Promise:** P149 (requests hold at most a quarter of the heap, and past that get a 429).

**Steps:** one server with 256 MB, and the 20,000 gateways that are allowed. Send 200 `GET /v1/gateways` at once, and then as many `GET /v1/usage`, three times over. With --control, four at once.

**Expected:** 200s and 429s. Got: the server exits.

**Cause:** these replies are charged only once they are made. Only the pages of sensors and features call Request.hold.

**What was tried.** No fix yet. The script is expected to fail.
