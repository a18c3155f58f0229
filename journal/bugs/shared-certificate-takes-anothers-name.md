# A server on `init`'s certificate took up another server's files

**Found by** an independent check on real processes, with `adb4a9b2:lab/bugs/operating/shared_certificate_takes_anothers_name.py`.

**How it showed.** The operator copied s1's files to s2, and put that right a few seconds later. s2 had taken s1's, refused its own as another's, and stayed cut off.

**Cause.** A reload compared the new name with the loaded certificate's, and the shared one has none.

**Fix.** It compares with the name that the server or gateway was started under.

**Test.** `RotationTest.aServerOnTheSharedCertificateTakesItsOwnAndNotAnothers`.
