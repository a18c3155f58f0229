# A push failed on a thin link

**Found by** an independent check of the connectors: `lab/bugs/connectors/push_fails_on_thin_link.py`.

**How it showed.** 500 kB at 64 kbit/s ended in "no server answered in time".

**Cause.** Each request had 512 KiB, and 35 s.

**Fix.** Requests start at 8 KiB, and then have what the link carries in two seconds, as the bridge's do. We first gave a large push more time. That failed, since the server then closed the connection.

**Test.** `PushBatchesTest`.
