package org.harbinger.index;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.api.Names;
import org.harbinger.index.metadata.GenerationMark;
import org.jspecify.annotations.Nullable;

/**
 * How one index server starts. It is the same for a first start, a restart and a start on a wiped disk.
 *
 * @param name unique in the cluster, and lasting
 * @param address the {@code host:port} at which it listens for other servers, and they reach it
 * @param zone what it may fail together with; may be empty
 * @param url where apps reach it, for {@code status}; may be empty
 * @param seeds the addresses of a few servers of the cluster, by name; may include this one
 * @param mark null if it has no place outside its data folder
 */
public record NodeConfig(
        String name,
        String address,
        String zone,
        String url,
        Map<String, String> seeds,
        @Nullable GenerationMark mark) {
    public NodeConfig(String name, String address, String zone, String url, Map<String, String> seeds) {
        this(name, address, zone, url, seeds, null);
    }

    public NodeConfig {
        Names.requireId("name", name);
        Names.requireText("zone", zone);
        seeds = Collections.unmodifiableMap(new TreeMap<>(seeds));
    }

    /**
     * Whether a start may create a cluster. Only another server can tell a first start from a start on a new disk, so
     * a server with no seed but itself must wait for the operator.
     */
    public boolean mayCreateAtStart() {
        return namesAnotherServer();
    }

    boolean namesAnotherServer() {
        return seeds.keySet().stream().anyMatch(seed -> !seed.equals(name));
    }
}
