# `keys put --no-feed` failed, and the key kept the feed

**Found by** an independent check of the clients, on a real server.

**How it showed.** The command exited with `queries_per_s is required`, although the key had a quota.

**Cause.** The route kept the old quota only for a key that would still push or read the feed. Taking away the right to push had the same fault.

**Fix.** A request that names a right keeps an existing key's quota. A key with no quota would be left with no right at all, so that is refused, and the message says to revoke it.
The command that `restore` prints for a new push key also left out `--feed`, and now has it.

**Tests.** `ReplacementTest.takingTheFeedFromAKeyKeepsItsQuota` and `theCommandForANewPushKeyKeepsItsOtherRights`.

**Cost.** None.
