# Arguments were garbled without a UTF-8 locale

**How it showed.** Under cron, `Köln` and `Küln` became one sensor, and `keys revoke vélo` left the key in force.

**Cause.** In an ASCII locale Java replaces each other byte of an argument with U+FFFD.

**Fix.** `bin/harbinger` sets `LC_ALL=C.UTF-8` where the locale is ASCII. `Main` refuses an argument that still holds U+FFFD, with exit 2.

**What failed first.** The first attempt passed.

**Test.** `LauncherTest`, which runs the launcher as a release lays it out.

**Attempts to break it.** An independent check ran `import` and `sensors show` under nine locales. Where only `LC_TIME` or `LC_MESSAGES` named one that was not installed, Java fell back to ASCII, and good arguments were refused. The launcher now heeds that too; `LauncherTest` has the case.

**Cost.** One more short process at each start.
