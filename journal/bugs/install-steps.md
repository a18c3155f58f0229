# The install steps did not give a working server

**How it showed.** With Debian's line `127.0.1.1 s1.example.org`, the documented `--address` listened on loopback alone. The `docker run` had no seed and no `--create`, so it would wait for ever, and no `--restart`.
A server that was removed joined again when its unit started it.

**Cause.** A listener bound whatever its name resolved to locally. The example was incomplete. And a server entered itself in the map whenever it was missing there.

**Fix.** A name that resolves to loopback, other than `localhost` and its kin, listens on every interface; that port takes only mutual TLS, and a gateway's follows the same rule. The example is whole.
The map keeps the folder id of a removed server, and that folder stays out. An empty one may take the name.

**Test.** `ListeningAddressTest`, which checks the choice of address and binds nothing, and `NameHolderTest.shouldKeepARemovedServerOutUntilItsFolderIsEmptied`. Docker and systemd have still not been run.

**Cost.** A dead server that was removed, and is then repaired, must have its folder emptied. One that 0.1.0 removed has no id on record, and can still come back.
