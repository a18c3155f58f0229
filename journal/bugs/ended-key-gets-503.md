# An ended key got a 503 where a 401 was due

**Found by** the promise checks before 0.3.0, as breaks of P87 and P104.

**Cause.** A server [says 401 only once a revocation is saved](revocation-forgotten.md). While it saved any one, it gave every unknown key a 503. A watch whose next event came in that time ended with the 503.

**Fix.** Only a key that a crash could bring back gets the 503. A watch sends nothing more once its key has ended, but its `end` waits up to 0.4 s for the save.
A disk that takes longer still causes a 503, as P69 says of a server in doubt.

**Tests.** `GatekeeperTest.shouldNeitherTakeNorRefuseARevokedKeyUntilThatIsSaved` and `PermittedEventsTest`.
