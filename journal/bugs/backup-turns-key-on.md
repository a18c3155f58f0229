# `keys restore --all` turned on a key that was off

**Found by** an independent check of the operator's tools, by reading.

**Cause.** After a forced recovery every key is off until the operator confirms it, since its revocation may have been lost. A backup did not record that.

**Fix.** A backup's key has `off`, which earlier releases ignore. `--all` names such keys and leaves them out. Naming one confirms it.

**Test.** `ReplacementTest.aKeyThatWasOffComesBackOnlyByItsName`.

**Cost.** None.
