# `import --dry-run` of a large file exits with 0, and the import then refuses the rows whose devices have no room (open)

An independent check found it on real processes, and `lab/bugs/operating/import_dry_run_misses_refusals.py` shows it. The cause comes from reading the code.

**Promise:** P45 and P124 (docs/sensors/import.md: a dry run checks a file before it is imported).

**Steps:** 1. A file has 12,000 sensors. Its first 50 and its last 50 share devices in pairs, each with 20 reads an hour. 2. Import it with --dry-run, and then without.

**Expected:** the same exit code. Got: 0, and then 3 with 50 rows refused.

**Cause:** DryShares lasts for one request, and SensorImport sends a file in several.

**What was tried.** No fix yet. The script is expected to fail.
