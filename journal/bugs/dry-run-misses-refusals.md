# A dry run missed refusals of shares

**Found by** an independent check of writes, with `adb4a9b2:lab/bugs/writes/dry_run_misses_refusals.py`.

**How it showed.** It reported 5,000 rows as created. The load then refused 2,500.

**Cause.** Claims were added up only within one command, so a device's rows met only if they were close together.

**Fix.** A request's dry run copies the shares of the devices that it names, and all its rows claim from that copy (`DryShares`). Separate requests still do not meet.

**Test.** `RefusedWritesTest.aDryRunAddsUpTheSharesOfRowsThatAreFarApart`.
