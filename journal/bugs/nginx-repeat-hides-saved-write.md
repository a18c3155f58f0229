# Behind our nginx recipe, a saved write was reported as refused

**How it showed.** An independent check of the clients found it (`lab/bugs/clients/nginx_repeat_hides_saved_write.py`). The server died before its reply, and the caller got a 412 or `CONFLICT`, which mean that nothing changed.

**Cause.** nginx takes PUT and DELETE for safe to repeat. It sent the write to the next server, and passed on only that one's refusal.

**Fix.** nginx has no setting for "only if nothing was sent". `proxy_next_upstream off` alone would fail a request every 10 s for each dead server. So the recipe turns nginx's repeats off and makes its own through `error_page`, by `$upstream_bytes_sent`: up to two more tries for a read, or for a write of which no byte left.

It costs a 502 for a write that meets a kept connection just as its server closes it, and a timeout now shows as 502 too. HAProxy repeats only failed connections. It got `option abortonclose`, so that it does not go on dialling for a caller that has left; that has no test.

**Test.** `ProxyTest.aWriteThatMayHaveBeenSavedIsNotRepeated`, and `nginxTakesAWritePastServersThatItCannotReach` for what must still work.
