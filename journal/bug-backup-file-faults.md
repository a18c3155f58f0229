# Faults in how backups and exports were written

**How it showed.** `export --out` replaced a link, widened mode 600, wrote plain text to `.gz`, and left `*.partial` after a signal. A `max_age_s` equal to the default came back unset. By the code, a backup's rename was not synced.

**Cause.** Each command had its own few lines for it, and a backup had only the age in force.

**Fix.** Both use `WholeFile`, which follows links, keeps permissions, syncs the file and its folder, and deletes its draft at exit. An export to `.gz` is gzipped. A backup names the kinds whose age was set.

**Test.** `BackupFilesTest`. The sync of the folder has no test.

**Cost.** None.
