# A server deleted others' files in its folder

**How it showed.** A backup saved as `data/snapshot-monday.jsonl.gz` was gone after the next start.

**Cause.** The start took every name that began with `snapshot-` for its own. The audit did the same with `audit-`, and would throw on a name without a number there.

**Fix.** Both match their whole pattern, and a snapshot must also begin with its version byte.

**Test.** `DataFolderFilesTest` fails with the snapshots' fix taken out.

**Checked.** A backup under that name now outlives a real server's start. An independent check tried 14 other names, and none was touched.

**Cost.** A left-over snapshot whose first byte was damaged stays until someone deletes it.
