# A dry run ran out of memory on a file of shared devices

**Found by** an independent check of imports, with `lab/bugs/recovery/dry_run_holds_devices_in_memory.py`. No release had it.

**How it showed.** 300,000 posts had two sensors each, sorted by kind. A dry run exhausted a heap of 100 MB.

**Cause.** [An earlier fix](import-dry-run-misses-refusals.md) held each row until its device's last had come, with no bound.

**Fix.** Held rows get about a quarter of the heap. A device that finds no room is put off until another pass over the file, so its rows still go in one request.
Sending them apart would bring back the missed refusals.

**Test.** `DryRunOfDevicesTest.devicesForWhichThereIsNoRoomWaitForALaterPass`.

**Cost.** One more pass over the file each time that the room fills: about every 50,000 waiting rows with a heap of 100 MB, and every 2 million with 4 GB.

**Left.** A command that does run out of memory still exits with the JVM's 3, which is also the code for refused rows.
