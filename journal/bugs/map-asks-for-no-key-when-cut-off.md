# The map did not ask for a key on a cut-off server

**How it showed.** The browser test "opens on the last server of three" failed. No release had it.

**Cause.** A cut-off server had begun to answer 503 for a key that it does not know, so that clients try another. It did the same for a request with no key, and the map asks for one only after a 401.

**Fix.** A missing key gets its 401 again. So an app with no key still gives up on a server that was cut off before such apps were allowed.

**Test.** That case of `page.test.js`.
