# A recovery went on after its token was replaced

**How it showed.** An independent check of the core found it (`adb4a9b2:lab/bugs/recovery/replaced_token_forces_recovery.py`). Shards were forced, and lost their readings, seconds after the token that had asked for it was replaced.

**Cause.** A recovery looks at the cluster for 5 s before it acts. It checked the token again only if the metadata itself was forced.

**Fix.** Each step that opens an epoch or gives something up now checks the token inside its own edit of the metadata. The new token that the caller chose counts as the caller's. The steps that only finish what was forced need none, so that the cluster is not left half closed.

**Test.** `TokenReplacedInRecoveryTest` fails without the fix.
