# Padded cursors ended a server

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/limits/padded_cursors_end_server.py`.

**How it showed.** 900 searches with no key each sent a cursor with 22 kB of unknown protobuf fields. The server ran out of memory with under 65 MB counted as held.

**Cause.** The parser kept unknown fields, at several objects for each two bytes, and nobody was charged for a parsed cursor. Its lists of movers had the same flaw, as did the movers that a server keeps for a cursor.

**Fix.** Unknown fields are dropped, a cursor longer than any that servers issue gets a 400, and what is left is charged to the app until its page is made. Signing cursors would need a shared secret, and would not bound an honest cursor with 20,000 kept movers.

**Test.** The three tests of cursors in `SearchMemoryTest`.
