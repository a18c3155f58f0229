# Commands did not say that they had changed something

**How it showed.** Leads from independent checks, which tests confirmed. After a lost reply, `keys revoke` said "There is no key", though it had revoked it; so did the other removals. An import that a 401 stopped did not say that it had saved some rows.

**Cause.** A removal's repeat finds nothing. An import spoke of what it had saved only after a 503.

**Fix.** `Operator.remove` counts its tries. If a repeat finds nothing, the command says that the thing is gone, and that an earlier try may have removed it. An import that has sent any write says how much is saved at least, whatever stops it.

**What failed first.** The first attempt passed.

**Test.** `aKeyThatWasRevokedIsNotCalledUnknownThoughTheFirstReplyIsLost` and `anImportThatIsRefusedPartWaySaysThatSomeWasSaved`, in `LostReplyTest`, fail without the fix.

**Checked.** An independent check dropped a real server's first reply to the removal of a key, a kind, a gateway and a sensor. All four said that the thing was gone, and a second run said that there was none. An import that a 401 stopped said that at least 40,000 rows were saved, and 40,000 were; one with a wrong token from the start claimed none.

**Cost.** None. A misspelt name gets the same doubtful message if the first server asked was down.
