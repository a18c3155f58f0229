package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.search.wire.KeptPins;
import org.harbinger.index.search.wire.Pins;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the pins of listings over many shards or movers, so that a cursor need only name them. Thread-safe.
 *
 * <p>They are named by their hash, so an app's listings with no registration between them share one copy. Each page sends them
 * to the memory of a few servers, which forget the least recently used of the app that has most. If none that answers has them, the cursor has expired.
 */
final class PinStore {
    private static final int HASH_BYTES = 16;
    private static final int MOST_KEEPERS = 3;
    private static final int ENTRY_BYTES = 192;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Rpc rpc;
    private final long mostBytes;
    // Guarded by this.
    private final Map<String, Kept> byApp = new TreeMap<>();
    private final Map<ByteString, Kept> owners = new HashMap<>();
    private long bytes;

    private static final class Kept {
        final LinkedHashMap<ByteString, ByteString> byHash = new LinkedHashMap<>(16, 0.75f, true);
        long bytes;
    }

    PinStore(Rpc rpc, long mostBytes) {
        this.rpc = rpc;
        this.mostBytes = mostBytes;
        rpc.register(
                Service.KEEP_PINS.number(),
                (_, pins) -> CompletableFuture.completedFuture(
                        put(Futures.parse(Pins.parser(), pins).getApp(), pins)));
        rpc.register(Service.FIND_PINS.number(), (_, hash) -> CompletableFuture.completedFuture(get(hash)));
    }

    /** {@code isSafe} is whether enough of the other keepers, if there are any, have said in time that they have the pins. */
    record Receipt(KeptPins name, boolean isSafe) {}

    /** Has this server keep some pins, and the first of {@code others}. Completes on {@code loop}, where it must be called. */
    CompletableFuture<Receipt> keep(Pins pins, List<String> others, boolean oneWillDo, Duration patience, Loop loop) {
        ByteString encoded = pins.toByteString();
        List<String> keepers = Stream.concat(Stream.of(rpc.self()), others.stream())
                .distinct()
                .limit(MOST_KEEPERS)
                .toList();
        KeptPins name = KeptPins.newBuilder()
                .setHash(put(pins.getApp(), encoded))
                .addAllKeepers(keepers)
                .build();
        CompletableFuture<Boolean> safe = new CompletableFuture<>();
        Futures.each(
                        keepers.subList(1, keepers.size()),
                        keeper -> rpc.call(keeper, Service.KEEP_PINS.number(), encoded, patience)
                                .handleAsync(
                                        (_, failure) -> {
                                            if (failure == null && oneWillDo) {
                                                safe.complete(true);
                                            }
                                            return failure == null;
                                        },
                                        loop))
                .thenAccept(confirmed -> safe.complete(!confirmed.contains(false)));
        return safe.thenApply(isSafe -> new Receipt(name, isSafe));
    }

    /** Completes on {@code loop}, where it must be called, or fails with a {@link Refusal}. */
    CompletableFuture<Pins> find(KeptPins kept, Loop loop) {
        CompletableFuture<ByteString> found = new CompletableFuture<>();
        ByteString own = get(kept.getHash());
        if (own.isEmpty()) {
            askKeepers(kept, loop, found);
        } else {
            found.complete(own);
        }
        return found.thenApply(pins -> Futures.parse(Pins.parser(), pins));
    }

    private void askKeepers(KeptPins kept, Loop loop, CompletableFuture<ByteString> found) {
        List<String> keepers = kept.getKeepersList().stream()
                .limit(MOST_KEEPERS)
                .filter(keeper -> !keeper.equals(rpc.self()))
                .toList();
        // If no keeper answers, this server may be the one that is cut off, and another could go on.
        Futures.each(
                        keepers,
                        keeper -> rpc.call(keeper, Service.FIND_PINS.number(), kept.getHash(), TIMEOUT)
                                .handleAsync((pins, _) -> hear(pins, found), loop))
                .thenAccept(answered -> found.completeExceptionally(
                        !answered.isEmpty() && !answered.contains(true)
                                ? new Refusal(
                                        Refusal.Code.UNAVAILABLE,
                                        "no server that knows this listing answers; try again, or start from the first page")
                                : Cursors.expired()));
    }

    /** Says whether the keeper answered at all. */
    private static boolean hear(@Nullable ByteString pins, CompletableFuture<ByteString> found) {
        if (pins != null && !pins.isEmpty()) {
            found.complete(pins);
        }
        return pins != null;
    }

    /** Empty if they are not here. */
    private synchronized ByteString get(ByteString hash) {
        Kept owner = owners.get(hash);
        return owner == null ? ByteString.EMPTY : owner.byHash.getOrDefault(hash, ByteString.EMPTY);
    }

    private synchronized ByteString put(String app, ByteString pins) {
        ByteString hash = hashOf(pins);
        Kept own = byApp.computeIfAbsent(app, _ -> new Kept());
        if (own.byHash.putIfAbsent(hash, pins) == null) {
            owners.put(hash, own);
            count(own, ENTRY_BYTES + pins.size());
        }
        while (bytes > mostBytes) {
            Kept largest = Collections.max(byApp.values(), Comparator.comparingLong(kept -> kept.bytes));
            Map.Entry<ByteString, ByteString> oldest = largest.byHash.pollFirstEntry();
            owners.remove(oldest.getKey());
            count(largest, -(ENTRY_BYTES + oldest.getValue().size()));
        }
        return hash;
    }

    private void count(Kept owner, long more) {
        owner.bytes += more;
        bytes += more;
    }

    private static ByteString hashOf(ByteString pins) {
        try {
            return ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(pins.toByteArray()), 0, HASH_BYTES);
        } catch (NoSuchAlgorithmException everyJvmHasIt) {
            throw new IllegalStateException(everyJvmHasIt);
        }
    }
}
