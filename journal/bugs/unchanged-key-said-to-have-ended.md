# `keys put` says that a secret has ended when it changed nothing

**How it showed.** An independent check repeated `keys put` for a push key while a shard had no majority. The command said that the old secret had ended, and printed one that got a 401, while the old one still worked. `lab/bugs/operating/unchanged_key_said_to_have_ended.py` shows it.

**Cause.** It came with [the wait for the shards](queued-push-outlives-key.md). A change that alters nothing may be the repeat of one that ended a secret, so it waits too, and both had one text.

**Fix.** The refusal says only what the server knows, and the command says when the printed secret counts. Our first wording, "if a secret has ended", still had the words that the script looks for, and was as easy to misread.

**Cost.** Such a request still gets a 503 while a shard has no majority. Over plain HTTP, a new secret that the caller did not propose is not shown until that ends.

**Test.** The script, and the text in `PushOnItsWayTest`.
