package org.harbinger.index.metadata;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.harbinger.api.Kind;
import org.jspecify.annotations.Nullable;

/**
 * The entity tags of what the metadata holds. Each is a hash of the value, since the versions of the metadata's entries also rise
 * when the cluster keeps its own notes in them.
 */
public final class EntityTags {
    private EntityTags() {}

    /** Of a gateway, a key, the settings, or a kind with its {@code max_age_s} in force. */
    public static String of(Record value) {
        return Long.toHexString(UUID.nameUUIDFromBytes(value.toString().getBytes(StandardCharsets.UTF_8))
                .getLeastSignificantBits());
    }

    /** Of a thing that {@link MetadataWriter} names; null if there is none. */
    static @Nullable String of(String thing, Topology topology) {
        String name = thing.substring(thing.indexOf(' ') + 1);
        Record value;
        if (thing.equals(MetadataWriter.SETTINGS)) {
            value = topology.settings();
        } else if (thing.equals(MetadataWriter.gateway(name))) {
            value = topology.gateway(name);
        } else if (thing.equals(MetadataWriter.key(name))) {
            value = topology.key(name);
        } else {
            Kind kind = topology.kind(name);
            value = kind == null ? null : kind.withMaxAgeSeconds(topology.maxAgeSeconds(name));
        }
        return value == null ? null : of(value);
    }
}
