# A server with a bad disk is cut off once an upgrade is finalized

**Found** by burn seeds 20880012, 20880147 and 29880096.

**How it showed.** The servers of a cluster that had recovered used two cluster versions. One had a disk that stayed full or failing. In seed 29880096 it was down during `upgrade finalize`, which would otherwise have refused.

**Cause.** A server took no frame of a later version until it had saved that version. So it heard nobody, and could not even pass requests on, for as long as its disk was bad.

**Fix.** After 10 s it uses the version without having saved it. The rule had one purpose: an older release must never open a folder that holds something newer. So the log and the copy of the metadata refuse writes until the version is saved.
A snapshot counts only once the log names it. A server that restarts meanwhile has the old version and an old folder, and learns the new version again.

Excusing such a server in the burn's check was the other choice. That would have left its callers without answers.

**Test.** `BadDiskUpgradeTest`.
