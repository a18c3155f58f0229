package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.EndedSecrets;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.UnconfirmedKeys;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.KeyEntry;
import org.harbinger.index.metadata.wire.WriteStamp;
import org.jspecify.annotations.Nullable;

/**
 * One write to a key. A secret may be under several names, and whatever ends it under one ends it under all.
 *
 * @param endPushes completes once no push can be saved by a secret that the given metadata lacks. It may fail after the write is
 *     saved, so a write that could be the repeat of such a one waits for it too.
 */
record KeyWriter(
        MetadataWriter writer,
        String name,
        RetryDeadline deadline,
        Function<Topology, CompletableFuture<Void>> endPushes) {
    CompletableFuture<ApiKey> change(boolean forbidsPushes, Function<Optional<ApiKey>, ApiKey> change) {
        AtomicReference<@Nullable ApiKey> saved = new AtomicReference<>();
        AtomicBoolean mayEndPushes = new AtomicBoolean();
        return writer.edit(deadline, seen -> {
                    ApiKey old = seen.key(name);
                    // A late copy of a request for a new secret must not replace the one that its twin has shown.
                    ApiKey key =
                            old != null && MetadataWriter.isRetry(deadline.arrival(), MetadataWriter.key(name), seen)
                                    ? old
                                    : change.apply(Optional.ofNullable(old));
                    EndedSecrets.requireRoomFor(key.secretHash(), seen);
                    saved.set(key);
                    boolean endsSecretOrRepeats =
                            old != null && (key.equals(old) || !key.secretHash().equals(old.secretHash()));
                    mayEndPushes.compareAndSet(false, endsSecretOrRepeats && (forbidsPushes || isPushSecret(seen)));
                    return edit(seen, key);
                })
                .thenCompose(now -> mayEndPushes.get() ? endPushes.apply(now) : Futures.done())
                .thenApply(_ -> Objects.requireNonNull(saved.get()));
    }

    /** As in {@link Admin#restoreKey}. */
    CompletableFuture<Boolean> restore(ApiKey key, List<String> otherNames) {
        Refusal.require(
                !key.mayPush(),
                "push",
                "keys are not restored, since the old cluster would take them too; make a new one");
        return writer.edit(
                        deadline,
                        seen -> seen.key(name) != null
                                        || EndedSecrets.includes(key.secretHash(), seen)
                                        || wasRevokedByName(key, otherNames, seen)
                                ? new MetadataWriter.Edit(List.of(), List.of())
                                : edit(seen, key))
                .thenApply(now -> key.equals(now.key(name)));
    }

    /** The operator may revoke a backup's key here before it is restored, when this cluster has no hash to remember. */
    private static boolean wasRevokedByName(ApiKey key, List<String> otherNames, Topology seen) {
        return Stream.concat(Stream.of(key.name()), otherNames.stream())
                .anyMatch(name -> !hasSecretOf(key, seen.key(name))
                        && !seen.lastWrite(MetadataWriter.key(name)).equals(WriteStamp.getDefaultInstance()));
    }

    private static boolean hasSecretOf(ApiKey key, @Nullable ApiKey present) {
        return present != null && present.secretHash().equals(key.secretHash());
    }

    /** Says whether there was such a key. */
    CompletableFuture<Boolean> revoke() {
        AtomicBoolean existed = new AtomicBoolean();
        return writer.edit(deadline, seen -> {
                    existed.compareAndSet(false, seen.key(name) != null);
                    return edit(seen, null);
                })
                .thenCompose(now -> isPushSecret(now) ? endPushes.apply(now) : Futures.done())
                .thenApply(_ -> existed.get());
    }

    /** Whether this name's last secret may push under any name, or could until it was revoked. */
    private boolean isPushSecret(Topology seen) {
        List<KeyEntry> keys = seen.since(0).getEntriesList().stream()
                .filter(Entry::hasKey)
                .map(Entry::getKey)
                .toList();
        return keys.stream()
                .filter(named -> named.getName().equals(name))
                .flatMap(
                        named -> keys.stream().filter(key -> key.getSecretHash().equals(named.getSecretHash())))
                .anyMatch(key -> !key.getPushGateway().isEmpty());
    }

    /** The secrets are things too: see {@link EndedSecrets}. */
    private MetadataWriter.Edit edit(Topology seen, @Nullable ApiKey next) {
        ApiKey old = seen.key(name);
        List<Entry> entries = new ArrayList<>();
        if (old != null && (next == null || !next.secretHash().equals(old.secretHash()))) {
            seen.keys().stream()
                    .filter(key -> key.secretHash().equals(old.secretHash()))
                    .filter(key -> next == null || !key.name().equals(name))
                    .forEach(key -> entries.add(Entries.deleted(Entries.of(key))));
        }
        if (next != null && !next.equals(old)) {
            entries.add(UnconfirmedKeys.asItStands(next, seen));
        }
        Stream<String> secrets = Stream.concat(Stream.ofNullable(old), Stream.ofNullable(next))
                .map(key -> EndedSecrets.thing(key.secretHash()))
                .distinct();
        return new MetadataWriter.Edit(
                Stream.concat(Stream.of(MetadataWriter.key(name)), secrets).toList(), entries);
    }
}
