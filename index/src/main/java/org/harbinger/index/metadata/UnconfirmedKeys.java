package org.harbinger.index.metadata;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;

/**
 * The keys that are off because the metadata was forced. It may have lost its last changes, and only the operator knows whether one of
 * those ended a key. A key that is off is kept as it is, and its requests get a 503, so that apps and sources try again and no reading
 * is dropped. It is on again once the operator confirms it, or gives it a new secret.
 */
public final class UnconfirmedKeys {
    /** What the operator must do. */
    public static final String WAY_ON =
            "If you had revoked one of them, or given it a new secret, do that again. Then turn on the rest"
                    + " with: harbinger keys confirm --all";

    private UnconfirmedKeys() {}

    /** Turns off every key that there is. Call it in the epoch of a recovery that has forced the metadata, before the recovery ends. */
    public static ClusterEntry.Builder turnOff(ClusterEntry.Builder cluster) {
        return cluster.setKeysOffEpoch(cluster.getEpoch());
    }

    public static List<ApiKey> in(Topology metadata) {
        return metadata.keys().stream()
                .filter(key -> metadata.isUnconfirmed(key.secretHash()))
                .toList();
    }

    /** The entry that saves {@code key} as one that is on. */
    public static Entry confirmed(ApiKey key, Topology seen) {
        Entry.Builder entry = Entries.of(key).toBuilder();
        entry.getKeyBuilder().setConfirmedEpoch(seen.cluster().getKeysOffEpoch());
        return entry.build();
    }

    /** The entry that saves {@code key}, and leaves its secret off if that is off. */
    public static Entry asItStands(ApiKey key, Topology seen) {
        return seen.isUnconfirmed(key.secretHash()) ? Entries.of(key) : confirmed(key, seen);
    }

    static Set<String> hashesAmong(Collection<Entry> entries, ClusterEntry cluster) {
        return entries.stream()
                .filter(entry -> entry.hasKey() && !entry.getDeleted())
                .map(Entry::getKey)
                .filter(key -> key.getConfirmedEpoch() < cluster.getKeysOffEpoch())
                .map(key -> key.getSecretHash())
                .collect(Collectors.toUnmodifiableSet());
    }
}
