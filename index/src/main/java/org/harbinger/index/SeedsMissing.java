package org.harbinger.index;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Topology;

/**
 * Stops a server that belongs to a cluster of several, and has no seeds. Its command line would also let a copy of its folder from
 * when it was alone go on unasked: see {@link org.harbinger.index.placement.LoneStart}.
 */
public final class SeedsMissing extends IllegalArgumentException {
    private static final long serialVersionUID = 1;
    private static final int MOST_SUGGESTED = 3;

    private final TreeMap<String, String> suggested;

    private SeedsMissing(String self, Map<String, String> suggested) {
        super(self
                + " belongs to a cluster of several servers, so it needs seeds. Add this to its command line for good: --seed "
                + suggested.entrySet().stream()
                        .map(seed -> seed.getKey() + "=" + seed.getValue())
                        .collect(Collectors.joining(",")));
        this.suggested = new TreeMap<>(suggested);
    }

    /**
     * Throws if the stored copy of the metadata shows that seeds are missing. The log may be ahead of that copy, so the result
     * completes if a later one shows it. A server that has set its folder aside may rejoin, and needs seeds at its next start.
     */
    static CompletableFuture<SeedsMissing> watchFor(NodeConfig config, MetadataCache metadata) {
        if (config.namesAnotherServer()) {
            return new CompletableFuture<>();
        }
        String self = config.name();
        if (!othersIn(metadata.topology(), self).isEmpty()) {
            throw new SeedsMissing(self, othersIn(metadata.topology(), self));
        }
        return metadata.when(known ->
                        !metadata.wasForgotten() && !othersIn(known, self).isEmpty())
                .thenApply(_ -> new SeedsMissing(self, othersIn(metadata.topology(), self)));
    }

    private static Map<String, String> othersIn(Topology known, String self) {
        Map<String, String> others = new TreeMap<>();
        known.servers().stream()
                .filter(server -> !server.name().equals(self))
                .limit(MOST_SUGGESTED)
                .forEach(server -> others.put(server.name(), server.address()));
        return others;
    }

    /** The seeds that the message names. */
    public Map<String, String> suggested() {
        return Collections.unmodifiableMap(suggested);
    }
}
