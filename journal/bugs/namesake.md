# Two processes had one name

**How it showed.** A replaced machine that booted again took its name back. After one more restart, two peers each talked to a different one, a group had two leaders, and acknowledged sensors were lost under `complete: true`.

**Cause.** A server owned its name if its cached map had that name, at whatever address. Peers took frames from anyone who gave a known name, and a process that had lost its name never stopped.

**Fix.** Peers hear one holder for each name, by address, folder id and tenure: see [the decision](../cluster-identity.md). Any other process takes no part, fails `/readyz`, and takes over only once the holder has been silent.

**Test.** `NamesakeTest`, and `NameHolderTest` for a copied folder, a server that was only cut off, and a folder from before a wipe. Without the fix 5 of 10 and 5 of 6 cases fail.
On real servers a restarted namesake now costs none of 1,346 sensors. Nor did 70 seeds of three machines with one name, under restarts, moves, wipes and cuts, lose any.

**Checked.** An independent check replaced written-off servers at new addresses, booted the old machines beside them, and restarted any under writes, on 30 seeds. Each ended healthy, with every acknowledged sensor.

**Cost.** A server at a new address waits 3 s, or `dead_after_s` if it has another folder and the old one does not count as down yet.
