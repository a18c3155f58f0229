# A restore brought back a key that was revoked while it began

**How it showed.** An independent check found it on a real server, by revoking 20 keys a second during the restore of another cluster's backup. In 3 runs of 3, one or two were put back and served.

**Cause.** The command read the revoked keys, then the present ones, and then put what was in neither. By reading, it could also replace a key that was made meanwhile.

**Fix.** The server decides in the write itself. It adds a key only if the name is free, and neither the name nor the secret was revoked.

**What failed first.** Nothing.

**Test.** `InterruptedRestoreTest.aRestoreUndoesNoKeyThatIsRevokedOrMadeWhileItRuns` fails without the fix.

When the check's script was run again, no revoked key came back in 3 restores.

**Checked.** An independent check reran the script that showed it, on a real server. In 3 rounds no revoked key was served.

**Cost.** `POST /v1/restores/current/keys` takes the place of `revoked_keys` in `GET /v1/restores/basis`. Neither was in a release.
