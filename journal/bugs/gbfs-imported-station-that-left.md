# An imported station that left a feed stayed sure

**How it showed.** An independent check of the connectors imported stations under another gateway's name, and took one out of the feed while the follower was down. It stayed a predicted match.

**Cause.** After a start, the follower looked for absent stations only among its own gateway's sensors.

**Fix.** It also lists each other gateway of which it has taken a sensor for a station, and doubts the absent ones that have its kind and prefix. Sensors that have no gateway cannot be listed, and only grow old.

**Test.** `GbfsFeedTest.anImportedStationThatLeftWhileTheGatewayWasDownIsUnchecked`.

**Cost.** If two feeds share a gateway and a prefix, a start of one leaves the other's stations unchecked until their next copy.
