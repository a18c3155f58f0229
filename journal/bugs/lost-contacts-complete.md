# A list of contacts said `complete` after some were lost

**How it showed.** After a recovery that lost a sensor, its list was empty and complete.

**Cause.** The gap shows in the numbers, and those were lost too.

**Fix.** No list is complete during a recovery or a restore, or for an hour after a server has seen the floor of numbers rise. That hour is on the monotonic clock, so it starts again when a server does.

**Test.** `LostContactsTest`, which fails without the fix.

**Checked.** An independent check asked for a dock's list 420 times in the two hours after a recovery that lost a contact, with a restart between. The 197 that were complete had every contact of their hour.

**Cost.** In a cluster that was ever recovered or restored, a server calls no list complete in its first hour.
