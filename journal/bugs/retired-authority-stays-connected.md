# A connection outlived its retired authority

**How it showed.** The holder of a leaked key signed an intermediate with the new authority's name, and under it a server's certificate. That connection was still served after `retire`.

**Cause.** An open connection was judged by its certificate's issuer's name, and the JDK does not apply an anchor's path length.

**Fix.** After the handshake the peer's certificate must verify directly under an authority's key. The connection remembers which, and ends when that one leaves `ca.pem`.

**Test.** `RotationTest.aCertificateFromAnIntermediateUnderTheNewAuthoritysNameIsRefused`, which fails without the fix.

**Checked.** The script that showed it passes, with its mark raised to the servers' new protocol. As first written it is served nothing at all, and so proves nothing.
An independent check judged by a real server's receipts instead. It tried that chain, a chain through a gateway's certificate, and open and resumed TLS sessions after `revoke` and after `retire`. None was served; a sound certificate was, also when resumed.

**Cost.** One more signature check for each connection.
