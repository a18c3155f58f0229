# A server that is cut off takes a revoked key

**How it showed.** It was a known issue of 0.4.0, and then moved to the page of limits with no fix. An independent audit found that, and it is a known issue again.

**Cause.** Searches must outlast a metadata group that has no majority. A server that hears nobody cannot tell that case from being cut off while the others revoke a key, so [it goes by what it last heard](../ended-secrets.md).

**What is left.** No fix has been tried yet. A server that hears nobody has no cure that keeps searches going. One that still hears any peer could learn from it that the metadata has changed.

**Test.** `StalledMetadataFollowerTest.shouldNotTakeARevokedKeyWhileItIsCutOff` is expected to fail.
