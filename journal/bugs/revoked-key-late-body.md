# A revoked key searched with a late body

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/limits/revoked_key_searches_with_late_body.py`.

**How it showed.** A search whose head came before its key's revocation, and whose body came 10 s after, had a sensor read and got the answer.

**Cause.** The key and the quota were judged at the head. Three routes judged the key again, each by itself, and this one did not.

**Fix.** `Exchange` judges every request that may have a body again once it is whole, and spends the quota only then. So a key cannot save up heads either. A shape is followed by one more check, and a push has one before each try of each batch.

**Test.** `RevocationTest.shouldRefuseABodyThatFollowsItsKeysRevocation` and `ReplacedTokenTest.aPushIsJudgedWhenItIsSentToItsShard`.

**Cost.** An app over its quota hears so only after it has sent its body.
