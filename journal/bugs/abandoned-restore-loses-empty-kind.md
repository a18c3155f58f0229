# A restore that is killed and abandoned can leave an empty built-in kind deleted

**How it showed.** An independent check found it on a real server, once, in an attempt to break [restore-changes-live-unit](restore-changes-live-unit.md). The restore of another cluster's backup was killed as it replaced `river-gauge`, and then abandoned. The kind was gone.
It had no sensors and no model, so nothing is lost. Running the restore again, or `kinds put`, adds it.

**Cause.** A built-in kind that differs from the backup's is deleted and put again, in two calls. That was so for another family, and since that fix it is so for another unit, range or fault code.

**What was tried.** No fix was written. The deletion is the only step that proves, against writes under way, that the kind has no sensors. The counts in `status` lag, so going by them could change the unit of a kind in use, which was the worse bug.
One call that fences the kind and replaces it would do, and it was found too late for that.

**Test.** `InterruptedRestoreTest.aRestoreThatIsStoppedAndAbandonedLeavesNoBuiltInKindDeleted`, expected to fail.

## Outcome

Closed. `PUT /v1/restores/current/kinds/{kind}` stores the new definition in the same change that closes the old kind, and the change that deletes the old shards adds the new kind. If the request stops in between,
[the map's leader goes on](../abandoned-deletions.md). The test is now an ordinary one, and `AbandonedDeletionTest` stops a replacement at 30 moments.
