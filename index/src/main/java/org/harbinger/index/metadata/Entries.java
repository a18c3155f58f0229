package org.harbinger.index.metadata;

import java.util.Objects;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GatewayEntry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.KeyEntry;
import org.harbinger.index.metadata.wire.KindEntry;
import org.harbinger.index.metadata.wire.ServerEntry;

/** Turns values into entries of the metadata, and back. */
public final class Entries {
    private Entries() {}

    /** What identifies an entry in the metadata. */
    static String keyOf(Entry entry) {
        return switch (entry.getValueCase()) {
            case CLUSTER -> "cluster";
            case SERVER -> "server/" + entry.getServer().getName();
            case GROUP -> "group/" + entry.getGroup().getId();
            case GATEWAY -> "gateway/" + entry.getGateway().getId();
            case KIND -> "kind/" + entry.getKind().getName();
            case KEY -> "key/" + entry.getKey().getName();
            case LAST_WRITE -> "write/" + entry.getLastWrite().getThing();
            case TICKETS -> "tickets";
            case VALUE_NOT_SET ->
                throw new IllegalArgumentException("a metadata entry from a later version of Harbinger");
        };
    }

    public static Entry deleted(Entry entry) {
        return entry.toBuilder().setDeleted(true).build();
    }

    public static Entry of(ClusterEntry.Builder cluster) {
        return Entry.newBuilder().setCluster(cluster).build();
    }

    public static Entry of(GroupEntry.Builder group) {
        return Entry.newBuilder().setGroup(group).build();
    }

    public static Entry of(Server server) {
        return Entry.newBuilder()
                .setServer(ServerEntry.newBuilder()
                        .setName(server.name())
                        .setAddress(server.address())
                        .setZone(server.zone())
                        .setUrl(server.url())
                        .setDraining(server.draining())
                        .setDown(server.down())
                        .setFolder(server.folder())
                        .setTenure(server.tenure()))
                .build();
    }

    public static Entry of(Gateway gateway) {
        return Entry.newBuilder()
                .setGateway(GatewayEntry.newBuilder()
                        .setId(gateway.id())
                        .setAddress(gateway.address())
                        .setReadsPerS(gateway.readsPerSecond())
                        .setPaused(gateway.paused()))
                .build();
    }

    public static Entry of(Kind kind) {
        return Entry.newBuilder()
                .setKind(KindEntry.newBuilder()
                        .setName(kind.name())
                        .setUnit(kind.unit())
                        .setFamily(kind.family().ordinal())
                        .setMin(kind.min())
                        .setMax(kind.max())
                        .setHasFaultCodes(true)
                        .addAllFaultCodes(kind.faultCodes())
                        .setMaxAgeS(Objects.requireNonNullElse(kind.maxAgeSeconds(), 0)))
                .build();
    }

    public static Entry of(ApiKey key) {
        return Entry.newBuilder()
                .setKey(KeyEntry.newBuilder()
                        .setName(key.name())
                        .setSecretHash(key.secretHash())
                        .setQueriesPerS(key.queriesPerSecond())
                        .setPushGateway(key.pushGateway())
                        .setFeed(key.feed()))
                .build();
    }

    /** {@code cluster} with other settings. */
    public static ClusterEntry.Builder withSettings(ClusterEntry cluster, Settings settings) {
        ClusterEntry.Builder changed = cluster.toBuilder().clearFeedHours().clearFeedShardMb();
        if (!settings.hasUsualFeed()) {
            changed.setFeedHours(settings.feedHours()).setFeedShardMb(settings.feedShardMb());
        }
        return changed.setShardSensors(settings.shardSensors())
                .setShardQueriesPerS(settings.shardQueriesPerSecond())
                .setQualityPollS(settings.qualityPollSeconds())
                .setAnonymousQueriesPerS(settings.anonymousQueriesPerSecond())
                .setDeadAfterS(settings.deadAfterSeconds())
                .setAppReadsPerHour(settings.appReadsPerHour())
                .setReplicas(settings.replicas())
                .setMetadataReplicas(settings.metadataReplicas());
    }

    static Settings settings(ClusterEntry entry) {
        return new Settings(
                entry.getShardSensors(),
                entry.getShardQueriesPerS(),
                entry.getQualityPollS(),
                entry.getAnonymousQueriesPerS(),
                entry.getDeadAfterS(),
                entry.hasAppReadsPerHour() ? entry.getAppReadsPerHour() : Settings.DEFAULT.appReadsPerHour(),
                entry.hasReplicas() ? entry.getReplicas() : Settings.DEFAULT.replicas(),
                entry.hasMetadataReplicas() ? entry.getMetadataReplicas() : Settings.DEFAULT.metadataReplicas(),
                entry.hasFeedHours() ? entry.getFeedHours() : Settings.DEFAULT.feedHours(),
                entry.hasFeedShardMb() ? entry.getFeedShardMb() : Settings.DEFAULT.feedShardMb());
    }

    public static Server server(ServerEntry entry) {
        return new Server(
                entry.getName(),
                entry.getAddress(),
                entry.getZone(),
                entry.getUrl(),
                entry.getDraining(),
                entry.getDown(),
                entry.getFolder(),
                entry.getTenure());
    }

    static Gateway gateway(GatewayEntry entry) {
        return new Gateway(entry.getId(), entry.getAddress(), entry.getReadsPerS(), entry.getPaused());
    }

    static Kind kind(KindEntry entry) {
        return new Kind(
                entry.getName(),
                entry.getUnit(),
                Family.values()[entry.getFamily()],
                entry.getMin(),
                entry.getMax(),
                entry.getMaxAgeS() == 0 ? null : entry.getMaxAgeS(),
                entry.getHasFaultCodes() ? entry.getFaultCodesList() : null);
    }

    static ApiKey key(KeyEntry entry) {
        return new ApiKey(
                entry.getName(),
                entry.getSecretHash(),
                entry.getQueriesPerS(),
                entry.getPushGateway(),
                entry.getFeed());
    }
}
