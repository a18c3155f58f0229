# A gateway's certificate was sent the log

**How it showed.** At a stopped server's address, a gateway got 157 frames, with registrations and the hashes of the token and of a key.

**Cause.** Role and name were checked only on what was received.

**Fix.** Each frame names the role and name that it is for, and a connection drops those that its peer may not bear. Calls between servers, and requests to gateways, all do so. A connection that carries
nothing else is closed after 4 s. It is not closed at once, since its peer may be right for other frames to that address.

**Test.** `NetworkTest.aFrameGoesOnlyToTheRoleAndNameThatItIsFor`, which fails without the fix.

**Checked.** The script that showed it passes on real processes. An independent check ran it again with a gateway's certificate in the stopped server's name, with the shared one from `init`, and with another server's. None was sent a frame.

**Cost.** None.
