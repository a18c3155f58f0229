# A replaced token still wrote, and a starting server took a revoked key

**Showed.** A replaced token set a new one and locked the operator out: with a body sent 80 s after its head, or at a server that was starting. That server also took a revoked key.

**Cause.** The token was judged once, on the head, by the cached map, which after a start is the one on disk.

**Fix.**
- `OperatorRequests` judges each of the operator's requests again when it is whole, and a write by a map that it has just refreshed. If that takes over 3 s it goes by its own copy, so `recover` works with the map down.
- A write to the map is judged by the map that it read, and commits only if the token has not been replaced since.
- A write to a sensor or model is judged by a fresh map just before it commits, and names that map's version. Replacing the token fences older versions in every directory partition.
- A server with a stored map opens its HTTP port once it has refreshed that map, or has failed to for 10 s.

What had committed under the old token is still carried through: an intent, a model that has been stamped, a kind's deletion. A partition that cannot take the fence within 5 s is left without it,
since a lost group must not keep a leaked token alive; only a write that was judged before the replacement can then land there.

The first version excused a request whose stamp was on the token, to let one finish whose own try had replaced it. Another that arrived in the same millisecond had that stamp too,
and could replace the token again. Now only a request for the very token in force is excused (`shouldLetOnlyOneOfTwoRequestsThatCameTogetherReplaceTheToken`, which failed before).

**Tests.** `RevocationTest` (a late body; a start with an old map) and `PrecedenceTest.shouldCommitNothingUnderATokenThatWasReplacedMeanwhile`. Each fails with its part of the fix taken out. Both scripts pass.

**Attack.** An independent check replaced the token 12 times on three real servers, while six clients sent twelve kinds of write with the old one. In two rounds of three a server was paused or killed
over the replacement. None of the 10,232 requests that were sent afterwards was accepted, and the settings, keys, gateways and kinds stayed as they were. It cut no link.

**Cost.** Sensors and models can no longer be written while the map has no majority. Each write makes two more reads of the map. A server that restarts while the map is down serves 10 s later.
