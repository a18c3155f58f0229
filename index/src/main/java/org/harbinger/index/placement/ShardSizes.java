package org.harbinger.index.placement;

import org.harbinger.api.ClusterVersion;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.placement.wire.Heartbeat;

/**
 * How large a kind's shards should be. Each shard costs its own log, ticks and leases, so fewer are cheaper, but a kind needs enough of
 * them to spread its leaders and its data over all servers. So they have the usual size until the kind has {@link #enough}, and
 * then grow to the {@link #large} one. journal/large-shards.md has the figures.
 */
final class ShardSizes {
    private static final int SHARDS_A_SERVER = 3;

    /** Twice this would save only an eighth more of what groups cost, and double every rebuild and snapshot. */
    private static final int LARGE_SENSORS = 100_000;

    private static final double SPLIT_FACTOR = 1.4;

    /** So that four shards of about the usual size make a large one. */
    private static final double MERGE_FACTOR = 1.1;

    private final Topology topology;
    private final int usual;
    private final int large;
    private final int enough;
    private final boolean allowsMerges;

    /** Release 0.4.0 knows no merge, and plans badly for a large shard. So there are neither before the {@code clusterVersion} that ends its use. */
    ShardSizes(Topology topology, int clusterVersion) {
        this.topology = topology;
        this.usual = topology.settings().shardSensors();
        this.allowsMerges = clusterVersion >= ClusterVersion.RELEASE_0_5.number();
        // An operator who has lowered the setting wants small shards.
        boolean mayGrow = allowsMerges && usual >= Settings.DEFAULT.shardSensors();
        this.large = mayGrow ? LARGE_SENSORS : usual;
        long staying =
                topology.servers().stream().filter(server -> !server.draining()).count();
        this.enough = SHARDS_A_SERVER * Math.max(1, (int) staying);
    }

    /** The size to aim for, in a kind of so many sensors. */
    double aim(long kindSensors) {
        return Math.clamp((double) kindSensors / enough, usual, large);
    }

    /** Whether a shard should be split, if its kind has so many. This goes by their number, which is known before a bulk load ends. */
    boolean isOversized(int sensors, int kindShards) {
        return sensors > SPLIT_FACTOR * (kindShards < enough ? usual : large);
    }

    boolean allowMerges() {
        return allowsMerges;
    }

    /** Two shards may merge if they have fewer sensors than this, in a kind with so many sensors and shards. No split then follows. */
    double mostAfterMerge(long kindSensors, int kindShards) {
        return kindShards > enough ? MERGE_FACTOR * Math.min((double) kindSensors / enough, large) : 0;
    }

    /** Whether a server leads a shard that should be split. */
    boolean wantsSplit(Heartbeat server) {
        return server.getReplicasList().stream().anyMatch(replica -> {
            var group = replica.getLeading() ? topology.group(replica.getGroup()) : null;
            return group != null
                    && isOversized(
                            replica.getSensors(),
                            topology.shardsOf(group.getShard().getKind()).size());
        });
    }
}
