# The `export` of 0.2.0 left out devices

**Found by** an independent check of the operator's tools, with `lab/bugs/recovery/old_export_drops_device.py`.

**How it showed.** Against a newer server, it wrote files with no `device`, and exited with 0.

**Cause.** Only the calls of an old `backup` or `restore` were refused.

**Fix.** A page of the listing that has a device is refused to a command that names itself as older than devices. The command of 0.1.0 sends no name, so it cannot be told from other programs, and is still served.

**Test.** `OlderCommandTest.aCommandThatKnowsOfNoDevicesListsNoSensorThatHasOne`.
