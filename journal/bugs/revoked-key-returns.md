# A change of quota revived a revoked key

**Showed.** A change of quota beside a revocation revived the secret in 36 of 40 tries. A secret under two names worked after both were revoked.

**Cause.** The route read the key's hash, and wrote it back whatever had happened since. The map indexed keys by hash alone, so one of two names was hidden.

**Fix.** The hash is chosen inside the write, from the map that it is conditional on. Keys are indexed by name too. Revoking a key, or giving it a new secret, removes every name that has the old one.
Refusing a second name was the other choice, but stored maps may have two already, and renaming by `secret_hash` has always been accepted.

The script's third case, a restore, is `restore-revives-key`.

**Tests.** `RevocationTest.shouldNotReviveASecretByAChangeOfQuotaBesideItsRevocation` and `shouldEndASecretUnderAllOfItsNames`. Each fails with its part of the fix taken out. The script's first two cases pass.

**Attack.** An independent check revoked a key 12 times on three real servers, while two clients changed its quota at any server, and one server was paused or killed in two rounds of three. Every server
refused the secret each time. The script's third case still shows: a new cluster cannot know of a revocation that came after its backup, and `restore` names the keys that it takes.

**Cost.** To rename a key, revoke the old name first and then put the new one with the hash; the other order now ends both.
