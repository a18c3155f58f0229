# The Java client tried only a name's first address

**How it showed.** An independent check of the clients left it as a lead, and a test confirmed it.

**Cause.** `Lookups` always took the first, so one dead server behind a shared name hid the others.

**Fix.** After a connection fails, later ones take the name's next address, and keep to it while it works. Taking them in turn would have failed every other connection to a `localhost` that listens on one family.

**Test.** `Http1LineTest.aNameWhoseFirstAddressIsDownIsReachedAtItsNext`.
