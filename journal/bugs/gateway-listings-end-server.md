# Many simultaneous listings of gateways by the operator end a server with an OutOfMemoryError

An independent check found it on real processes, and `lab/bugs/limits/gateway_listings_end_server.py` shows it. The cause comes from reading the code.

**Promise:** P149 (requests hold at most a quarter of the heap, and past that get a 429).

**Steps:** one server with 256 MB, and the 20,000 gateways that are allowed. Send 200 `GET /v1/gateways` at once, and then as many `GET /v1/usage`, three times over. With --control, four at once.

**Expected:** 200s and 429s. Got: the server exits.

**Cause:** these replies are charged only once they are made. Only the pages of sensors and features call Request.hold.

**Fix.** Every read whose reply grows with the metadata is charged before it is made, at 1 kB a row: gateways, usage, keys and the overview. So is a kind's model.
One reply is never charged more than half of its caller's share beforehand. Otherwise a cluster that has kept more gateways than the limit could never list them.

**Test.** `LargestInputsTest.theMostGatewaysAndEveryReadBesideThem` takes every `GET` from the server's own description, and sends it 400 times at once beside 20,000 gateways. Without the fix the server ended at `/v1/gateways`.

**Cost.** With 20,000 gateways, a server of 256 MB makes two such listings at a time, and refuses further ones with a 429.
