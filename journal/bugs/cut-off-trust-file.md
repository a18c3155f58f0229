# A cut-off `ca.pem` undid every revocation

**Found by** an independent check of the operator's tools, by reading. A test on real sockets confirmed it.

**How it showed.** The file held its certificates and then its list of revocations. A copy that ended between the two was a valid file that revoked nothing. A running server took it up, and accepted a revoked gateway again.
The same happened when a folder that had been issued before a revocation was copied to its server afterwards.

**Fix.** The revocations are written first, so no cut leaves a certificate without them. Earlier releases read either order.
A running process also keeps the revocations that it has, and warns if a new file lacks some. Refusing that file would have refused the new certificate that came with it.

**Test.** Two cases of `RotationTest`, which fail without the fix. One cuts the file at every length.

**Left.** A file that 0.3.0 wrote keeps its order until the next `credentials revoke`, `new-authority` or `retire`. If it is cut at just that place, a process that starts on it cannot tell: a file with no revocations has the same bytes.

**Cost.** Taking back a revocation by copying an older file now needs a restart.
