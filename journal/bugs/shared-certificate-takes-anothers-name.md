# A server on `init`'s certificate takes up another server's files, is cut off, and then refuses its own until it restarts (open)

An independent check found it on real processes, and `lab/bugs/operating/shared_certificate_takes_anothers_name.py` shows it. The cause comes from reading the code.

**Promise:** P72 (new files apply within 3 s; unusable files leave the old in force).

**Steps:** two servers run on the shared certificate. While giving each its own, the operator copies s1's files to s2, and puts that right a few seconds later. s1 is then restarted, so that the connections are made anew. Expected: s2 keeps its old files, and then takes its own, as with --control, in which s2 starts on a certificate with its name. Got: s2 takes s1's, which it would refuse at a start. It then refuses its own as "another server's", and the cluster does not heal.

**Cause:** Credentials.reload checks the new name against the loaded certificate's, which is null for the shared one, and not against the process's own name. The same holds for gateways.

**What was tried.** No fix yet. The script is expected to fail.
