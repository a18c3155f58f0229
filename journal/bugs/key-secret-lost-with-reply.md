# A new key's secret was lost with the reply

**How it showed.** An independent check read it from the code, and another then showed it on a real server. If the reply to `keys put` was lost, the command repeated its request, printed no secret, said that it had changed the quota, and exited with 0.

**Cause.** The server chose the secret, and stores only its hash. To the repeat, the key was an old one.

**Fix.** The command sends a random `proposed_secret`, which the server uses wherever it would have made one. A repeat finds that secret's hash stored, and shows it again.
Replacing the secret whenever a key that was absent turns out to exist was the other choice. It would end the working secret of a second operator who created the key meanwhile.

**What failed first.** The test's first proxy did not single out the reply with the secret, and the test passed without the fix.

**Test.** `LostReplyTest.aNewKeysSecretIsShownThoughTheFirstReplyIsLost` fails without the fix. The check's script shows it no more on a real server.

**Checked.** An independent check lost the reply to `keys put` on three real servers with 1bc00374, by hanging up and by killing the server that had answered. In each way, a new key and `--new-secret` printed a secret that worked, and a change of quota kept it. When a proxy held the reply back and left the connection open, the command exited with 1 after 35 s, with no secret, in both of two runs.

So when a write ends in doubt, the command now prints the secret that it proposed, says that it may be in force, and exits with 1. `aNewKeysSecretIsShownThoughNoReplyEverConfirmsIt` tests that.

**Cost.** One more optional field. Servers of 0.1.0 refuse it, so `keys put` of this release needs servers of this release.
