# A server with a damaged list of peers could not reach most others

**How it showed.** In a cluster of 40, a server whose `server` file was damaged, or saved late before a power cut, gave 24 whole answers of 100 while `status` was healthy.

**Cause.** Addresses were learnt only from changes to the map, never from the stored copy, which has them all.

**Fix.** At its start a server reads the stored map as it does any change. The same path restores its cluster's id and its epoch.

**Test.** `DamagedAddressesTest` and `AddressesAfterPowerCutTest`. All three cases fail without the fix.

**Checked.** An independent check made the file unreadable in [its rounds of moving servers](stale-seed.md), with stale seeds, on at most six servers. Nothing broke.

**Cost.** None.
