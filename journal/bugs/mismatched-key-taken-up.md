# A running server took up a certificate with another's key

**How it showed.** An independent check found it on three real servers, by giving one a new certificate beside its old key. It logged that it had taken up the new credentials. After a restart of another server the cluster was not healthy, in 2 runs of 2, until the file was put right.

**Cause.** Nothing checked that the key in `server.pem` or `gateway.pem` is the certificate's. Why some groups had no leader in one of those runs was not traced.

**Fix.** Loading the file signs with the key, and verifies with the certificate. A running process keeps its old credentials if that fails, and a new one does not start.

**What failed first.** Nothing.

**Test.** `CredentialsTest.aCertificateWithAnothersKeyIsNeitherLoadedNorTakenUp` fails without the fix.

**Checked.** An independent check gave three running servers and a gateway six bad keys in turn: another role's, RSA, P-384, Ed25519, a cut one, and a wrong one before the right one. Each process logged each and kept its credentials, the cluster stayed healthy, and all took up a good file afterwards. With another role's key, a new server and a new gateway refused to start. The script that showed the bug passed.

**Cost.** One signature at each load.
