# A stranger had apps' answers reset

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/limits/stranger_resets_apps_answers.py`.

**How it showed.** A stranger who read nothing asked for a page 375 times a second. An app's large answers were reset as it read them.

**Cause.** A loop allows 128 readers with full sockets, and cut the oldest of all callers'.

**Fix.** It cuts the oldest of the caller that has most.

**Test.** `HeldBytesTest.theCallerWithMostFullReadersLosesOneOfItsOwn`.
