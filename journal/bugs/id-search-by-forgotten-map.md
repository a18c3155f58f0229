# A search by id went on with a map that its server had set aside

**Found by** `FoundersOldDiskTest`, when a change to readiness shifted the order of its events.

**How it showed.** A server on an old copy of its folder met its cluster, and set the folder aside. A search by id that was open then gave an empty, incomplete answer. A 503 would have sent the client to a server that could answer.

**Cause.** The look-up of the ids reached the real cluster, but the search kept the map with which it began, and asked for shards that were gone.

**Fix.** An incomplete search by id is refused with a 503 if the server's generation has changed since it began.

**Test.** `FoundersOldDiskTest.shouldSendOpenRequestsElsewhereWhenItSetsItsFolderAside`

**Cost.** None for complete answers.
