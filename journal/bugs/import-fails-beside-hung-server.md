# With one server hung, an import failed

**How it showed.** An independent check found it, on three real servers of which one had been stopped 12 s before. `import` failed 6 times of 6 after 35 s, and even `--dry-run` 4 times. With that server killed instead, none failed.

**Cause.** A write stays with its server, and a hung one's kernel still takes connections. Each new command gave its first writes to servers that it had never heard. Look-ups and dry runs counted as writes, since they are POSTs.

**Fix.** Of several servers, one that has not been heard for a second must first answer a health check, within a second that doubles at each miss. Nothing has been sent until then, so the write can move on. Look-ups and dry runs are reads.

**Test.** Three new cases of `VirtualTimeTest` fail without the fix. A fourth shows that a write still stays with a server that hangs once it has it.

`FailoverTest.aWriteIsNeverUnderWayOnTwoServersAndClosingFailsIt` needed a write to be sent to a server that was paused already. Its server now pauses as the write arrives; its assertions are the same. An independent check read it, and found it as strict.

**Checked.** With one of three real servers stopped, an independent check ran 4 imports, 3 dry runs, 3 imports of history and 6 other commands that write. All 16 succeeded, each within 5 s. A server that hangs during an import was not tried.

**Cost.** A round trip more for a write after a quiet second.
