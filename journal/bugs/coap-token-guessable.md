# An observation's token could be guessed

**How it showed.** From the code: whoever knew a sensor's id and URL could work out its token, and so forge its reports.

**Cause.** The token had to outlast a restart, and was a plain hash of the two.

**Fix.** It is an HMAC under the gateway's private key, so it still outlasts a restart with nothing stored. Where a device may hold an arm that this boot does not know, the first probe cancels the old hash,
and the second the keyed token. A report under any unknown token is rejected, which also ends its arm.

**Test.** Two cases of `ObserveTest`, which fail without the fix.

**Checked.** An independent check sent answers and notifications under the old hash, an empty token and a shortened one, under the right token from another port, and with a wrong message id. None was taken.
A replaced key [no longer costs the budget](gateway-endpoint-change.md).

**Cost.** After a gateway's restart, arming a device again takes three reads. Replacing the gateway's key changes its tokens at the next restart. An arm under the former key is then abandoned.
 CoAP is not encrypted, so whoever can read the radio still sees the token.
