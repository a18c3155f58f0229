# Arguments were garbled without a UTF-8 locale

**How it showed.** Under cron, `Köln` and `Küln` became one sensor, and `keys revoke vélo` left the key in force.

**Cause.** In an ASCII locale Java replaces each other byte of an argument with U+FFFD.

**Fix.** `bin/harbinger` sets `LC_ALL=C.UTF-8` where the locale is ASCII. `Main` refuses an argument that still holds U+FFFD, with exit 2.

**What failed first.** The first attempt passed.

**Test.** `AsciiLocaleTest`, which runs the launcher as a release lays it out.

**Attempts to break it.** None yet.

**Cost.** One more short process at each start.
