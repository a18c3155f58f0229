package org.harbinger.index.search;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * Says which of a shard's holders another server asks first. The servers that lack a shard are dealt out to its holders in order of name,
 * so every holder has an equal part of them. A server then keeps to one or two servers of each crew. Its requests to one server share
 * packets, which cost more than their bytes do, and it needs a fifth of the connections. See journal/region.md. Immutable.
 */
final class Partners {
    private final String self;
    private final int servers;
    private final int serversBefore;

    Partners(String self, Collection<String> servers) {
        this.self = self;
        this.servers = servers.size();
        this.serversBefore = (int) servers.stream().filter(this::isBefore).count();
    }

    /**
     * @param holders at least one, and not this server
     * @param draw from 0 up to 1. It decides if this server's part of the way falls across two holders.
     */
    String among(List<String> holders, double draw) {
        String[] byName = holders.toArray(String[]::new);
        Arrays.sort(byName);
        int rank = serversBefore + 1 + Arrays.binarySearch(byName, self);
        int outsiders = Math.max(1, servers - byName.length);
        return byName[Math.clamp((int) ((rank + draw) * byName.length / outsiders), 0, byName.length - 1)];
    }

    private boolean isBefore(String server) {
        return server.compareTo(self) < 0;
    }
}
