# A stale seed lost a server, and a replacement could not join

**How it showed.** After a server was replaced at a new address, each other server lost it at its next restart, until 8 of 13 groups had no leader. Five servers that all moved never found each other.
And while the map waited for a server, its replacement never joined at a new address.

**Cause.** The seeds overwrote the stored addresses at every start. Otherwise an address changed only with the map's entry, which a waiting map cannot write.

**Fix.** A seed is hearsay: it fills a gap in the address book, and is called on while the map's leader is not heard. An address changes when the server [takes its name over](../cluster-identity.md) there, which needs no map.
A server that hears no leader also asks those that it reaches where the map's servers are.

**Test.** `MovedServerTest` and `NewAddressTest`. All four cases fail without the fix. The real servers that first showed it now stay healthy.

**Checked.** An independent check ran that script again, and 12 seeds of five rounds on three to six servers: two swapped addresses, all passed theirs on after a power cut, or one came back
at a new address with its folder, an empty one or an unreadable `server` file. Every server was healthy and whole 100 s after each.

**Cost.** While it hears no leader of the map, each server sends one small frame a second to each seed and to one other server.
