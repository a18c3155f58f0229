# Users' text could drive a terminal

**How it showed.** `export --format csv` wrote a name's escape characters to the terminal. It was listed with the [odd requests](odd-requests.md), and left out of their fix. A message printed a file's name raw too.

**Cause.** Only tables and the import's summary were guarded, each by itself.

**Fix.** `Terminal` wraps standard output and standard error for every command, logs included. It writes a control character, or one that reorders text, as JSON would escape it, so JSON stays exact. An export is guarded only if it goes to a character device; a file or a pipe gets the exact text.

**What failed first.** The first attempt passed.

**Test.** `TerminalTest`, which runs the command on a terminal from util-linux's `script`. It failed 2 of 2 before.

**Attempts to break it.** None yet.

**Cost.** An export that is piped on to a terminal, as through `cat`, is still exact, and so unguarded.
