package org.harbinger.index.admin;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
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
import org.jspecify.annotations.Nullable;

/** One write to many keys, after a restore or a recovery. A {@link KeyWriter} makes the writes to one. */
record KeyBatches(MetadataWriter writer, RetryDeadline deadline) {
    private static final String CONFIRMATION = "the confirmation of keys";

    /** As in {@link Admin#endSecrets}, with {@code endPushes} as in {@link KeyWriter}. */
    CompletableFuture<List<String>> end(Set<String> hashes, Function<Topology, CompletableFuture<Void>> endPushes) {
        Set<ApiKey> revoked = ConcurrentHashMap.newKeySet();
        return writer.edit(deadline, seen -> {
                    if (hashes.contains(seen.operatorTokenHash())) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                "the operator's token is among the ended secrets; first run: harbinger replace-token");
                    }
                    List<ApiKey> keys = withSecrets(hashes, seen);
                    revoked.addAll(keys);
                    Set<String> ended = EndedSecrets.in(seen);
                    Stream<String> secrets = hashes.stream()
                            .filter(hash -> !ended.contains(hash))
                            .sorted()
                            .map(EndedSecrets::thing);
                    return new MetadataWriter.Edit(
                            Stream.concat(secrets, keys.stream().map(key -> MetadataWriter.key(key.name())))
                                    .toList(),
                            keys.stream().map(Entries::of).map(Entries::deleted).toList());
                })
                .thenCompose(now -> revoked.stream().anyMatch(ApiKey::mayPush) ? endPushes.apply(now) : Futures.done())
                .thenApply(_ -> namesOf(revoked));
    }

    /** As in {@link Admin#confirmKeys}. A secret is on or off under all of its names. */
    CompletableFuture<List<String>> confirm(@Nullable Set<String> names) {
        Set<ApiKey> confirmed = ConcurrentHashMap.newKeySet();
        return writer.edit(deadline, CONFIRMATION, seen -> {
                    Set<String> hashes = (names == null
                                    ? seen.keys().stream()
                                    : names.stream().map(name -> named(name, seen)))
                            .map(ApiKey::secretHash)
                            .filter(seen::isUnconfirmed)
                            .collect(Collectors.toSet());
                    List<ApiKey> keys = withSecrets(hashes, seen);
                    confirmed.addAll(keys);
                    return keys.stream()
                            .map(key -> UnconfirmedKeys.confirmed(key, seen))
                            .toList();
                })
                .thenApply(now -> namesOf(confirmed).stream()
                        .filter(name -> now.key(name) != null)
                        .toList());
    }

    private static ApiKey named(String name, Topology seen) {
        ApiKey key = seen.key(name);
        if (key == null) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "names", "there is no key " + name + "; none was confirmed");
        }
        return key;
    }

    private static List<ApiKey> withSecrets(Set<String> hashes, Topology seen) {
        return seen.keys().stream()
                .filter(key -> hashes.contains(key.secretHash()))
                .toList();
    }

    private static List<String> namesOf(Set<ApiKey> keys) {
        return keys.stream().map(ApiKey::name).distinct().sorted().toList();
    }
}
