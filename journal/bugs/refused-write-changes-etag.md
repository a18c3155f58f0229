# A refused write changed its sensor's ETag

**Found by** an independent check of writes, with `adb4a9b2:lab/bugs/writes/refused_write_changes_etag.py`.

**How it showed.** About 35 s after a 409, the version rose, and a right `If-Match` got a 412.

**Cause.** The sensor's old device was told of the write though the new one refused it. Its sweeper took that for an abandoned write, and used the version up.

**Fix.** The old device is told only once the new one has granted the share.

**Test.** `RefusedWritesTest.aShareThatIsRefusedUsesUpNoVersion`.

**Cost.** A change of device makes its two commits one after the other.
