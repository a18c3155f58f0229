# A device list that could not be opened was never tried again

**Found by.** An independent check of the connectors.

**How it showed.** After `chmod`, the old list stayed in force, and a taken bay was verified as free.

**Cause.** `WatchedFile` noted the version as read, and permissions are no part of a version.

**Fix.** A file that could not be opened is tried each second, and reported once.

**Test.** `FieldGatewayTest.aListThatCouldNotBeOpenedIsTriedAgain`.

**Cost.** None.
