# Commands did not say that they had changed something

**How it showed.** Testers' leads, which tests confirmed. After a lost reply, `keys revoke` said "There is no key", though it had revoked it; so did the other removals. An import that a 401 stopped did not say that it had saved some rows.

**Cause.** A removal's repeat finds nothing. An import spoke of what it had saved only after a 503.

**Fix.** `Operator.remove` counts its tries. If a repeat finds nothing, the command says that the thing is gone, and that an earlier try may have removed it. An import that has sent any write says how much is saved at least, whatever stops it.

**What failed first.** The first attempt passed.

**Test.** `aKeyThatWasRevokedIsNotCalledUnknownThoughTheFirstReplyIsLost` and `anImportThatIsRefusedPartWaySaysThatSomeWasSaved`, in `LostReplyTest`, fail without the fix.

**Checked.** Not yet.

**Cost.** None. A misspelt name gets the same doubtful message if the first server asked was down.
