# Faults in how backups and exports were written

**How it showed.** `export --out` replaced a link, widened mode 600, wrote plain text to `.gz`, and left `*.partial` after a signal. A `max_age_s` equal to the default came back unset. By the code, a backup's rename was not synced.

**Cause.** Each command had its own few lines for it, and a backup had only the age in force.

**Fix.** Both use `WholeFile`, which follows links, keeps permissions, syncs the file and its folder, and deletes its draft at exit. An export to `.gz` is gzipped. A backup names the kinds whose age was set.

**Test.** `BackupFilesTest`. The sync of the folder has no test.

**Attempts to break it.** An independent check exported through dangling, relative and looping links, to a folder, a full device and `.GZ`, and under SIGTERM and SIGHUP. Those held. But `--out /dev/stdout` replaced the file that the shell was appending to, and a replaced file lost its owner and group. Both are mended, and `TerminalTest` and `WholeFileTest` fail without that. Another exported to a pipe, backed up over a file and into no folder, and restored files that were cut short, absent, or had a bad or repeated line. Each did the right thing, and left no draft. Neither tested the syncing.

**Cost.** None.
