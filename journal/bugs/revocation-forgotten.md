# A crash revived a revoked key

**How it showed.** An independent check revoked a key and replaced the token on three real servers, waited until all three refused both, and killed them at once. The one that came back alone took the key,
and let the replaced token force a recovery. With 3 s between the refusals and the kill, it held.

**Cause.** A server that starts while the map has no leader serves by its saved copy of the map, and that was written 500 ms after a change.

| Option | Verdict |
|---|---|
| Replay the server's own replica of the map | Most servers have none, and a log's last entries are not known to be committed. |
| Serve no keys until the map has a leader | A map with no majority would stop queries. |
| Check keys against the saved copy | A server with a full or hung disk would take a revoked key for ever, and refuse every new one. |
| Save every change before using it | It puts an fsync into each of the map's many changes, and a failing disk would freeze the server's routing. |
| **Stop taking the key at once, and say 401 only once that is saved** | Neither promise depends on the disk. |

**Fix.** `Revocations` saves the copy as soon as a change takes access away: a key's end or new secret, a new token, the end of a recovery's old token, or `anonymous_queries_per_s=0`. Until then a credential
that would get a 401 gets a 503. Valid ones are served throughout. The request that revokes waits up to a second for its own server's save, so its sender sees a 401 there next.

**Test.** `SavedRevocationTest` cuts the power in the millisecond in which the last of four servers goes by each kind of revocation, and starts each alone. `GatekeeperTest` has a full disk. The check's script passes.

**Left.** A server that crashes before it has heard of a revocation, or saved it, goes by the old key until it reaches the map. That is the same as being cut off, and it has never refused that key.
