# The dry run of a large import missed devices that had no room

**Found by** an independent check on real processes, with `lab/bugs/operating/import_dry_run_misses_refusals.py`.

**How it showed.** Sensors at both ends of a file of 12,000 shared devices. The dry run exited with 0, and the import then refused 50 rows.

**Cause.** A server adds up a dry run's shares within one request, and the import sends several.

**Fix.** A dry run sends all rows of a device in one request (`DeviceRows`). The first pass counts them, and looks up the device of a row that sets only a budget.
Keeping a dry run's state on a server would tie the import to that server. Adding the shares up in the command would repeat the server's rules, and miss shares that are still held.

**Cost.** A dry run keeps a row in memory until its device's last row has come, [within a bound](dry-run-holds-devices-in-memory.md). If a proxy refuses a request as too large, the halves are still judged apart.

**Test.** `DryRunOfDevicesTest`.
