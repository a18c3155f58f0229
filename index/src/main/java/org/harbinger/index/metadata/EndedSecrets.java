package org.harbinger.index.metadata;

import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.wire.Entry;

/**
 * The secrets of keys and of operator's tokens that have ended. None is ever taken again.
 *
 * <p>Each write that begins or ends a secret names its hash as a {@linkplain MetadataWriter.Edit#things thing}, and the metadata never
 * forgets a thing. So a secret has ended if it is known and is not in force. Two writes that name one secret cannot both commit on the
 * same metadata, so no write can slip past the one that ends it.
 */
public final class EndedSecrets {
    /** No key gets a new secret once this many are known, in force or ended. Every server keeps them all, in its metadata. */
    public static final int MOST = 50_000;

    /** It is stored, so it must not change. */
    private static final String THING = "the secret with hash ";

    private EndedSecrets() {}

    public static String thing(String hash) {
        return THING + hash;
    }

    /** Their hashes, in order. It looks at every entry of the metadata. */
    public static Set<String> in(Topology metadata) {
        Set<String> ended = new TreeSet<>();
        known(metadata).filter(hash -> !isInForce(hash, metadata)).forEach(ended::add);
        return ended;
    }

    public static boolean includes(String hash, Topology metadata) {
        return !isInForce(hash, metadata) && known(metadata).anyMatch(hash::equals);
    }

    /** Refuses a key's new secret in a cluster that knows the {@link #MOST}. */
    public static void requireRoomFor(String hash, Topology seen) {
        if (seen.keyWithHash(hash) == null && known(seen).distinct().count() >= MOST) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "this cluster has had " + MOST
                            + " secrets, which is the limit, since it remembers each one that has ended");
        }
    }

    /** Refuses entries that would put an ended secret in force. One secret is never both a key and the token, or it could end as only one. */
    static void requireNoneIn(Collection<Entry> entries, Topology seen) {
        entries.stream()
                .filter(entry -> !entry.getDeleted())
                .flatMap(entry -> newSecretOf(entry, seen))
                .forEach(hash -> {
                    if (isInForce(hash, seen) || includes(hash, seen)) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                isInForce(hash, seen)
                                        ? "one secret cannot be both a key and the operator's token; use a new one"
                                        : "that secret was revoked or replaced, and is never taken again; use a new one");
                    }
                });
    }

    private static Stream<String> newSecretOf(Entry entry, Topology seen) {
        if (entry.hasKey()) {
            return Stream.of(entry.getKey().getSecretHash()).filter(hash -> seen.keyWithHash(hash) == null);
        }
        return entry.hasCluster()
                ? Stream.of(entry.getCluster().getOperatorTokenHash())
                        .filter(hash -> !hash.equals(seen.operatorTokenHash()))
                : Stream.empty();
    }

    private static boolean isInForce(String hash, Topology metadata) {
        return hash.equals(metadata.operatorTokenHash()) || metadata.keyWithHash(hash) != null;
    }

    /** A key that 0.1.0 or a recovery revoked has left only its deleted entry. */
    private static Stream<String> known(Topology metadata) {
        return metadata.since(0).getEntriesList().stream().mapMulti((entry, hashes) -> {
            String thing = entry.getLastWrite().getThing();
            if (entry.hasKey()) {
                hashes.accept(entry.getKey().getSecretHash());
            } else if (thing.startsWith(THING)) {
                hashes.accept(thing.substring(THING.length()));
            }
        });
    }
}
