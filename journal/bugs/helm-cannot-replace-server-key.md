# Under Helm, a server key that has leaked cannot be replaced

**How it showed.** An independent check of the operator's tools followed the manual's steps on servers that share one folder of credentials, as the chart's pods share one secret. All servers but one kept the revoked key, and exited at their next start.

**Cause.** The shared certificate has no name, and only `init` makes such a one. `credentials issue` gives a certificate for one name. By reading, replacing the authority has the same dead end.

**What is left.** No fix has been tried yet.

**Test.** `lab/bugs/operating/helm_cannot_replace_server_key.py` is expected to fail.
