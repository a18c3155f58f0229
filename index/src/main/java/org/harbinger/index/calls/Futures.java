package org.harbinger.index.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** Combinators for futures that use no thread or clock of their own. */
public final class Futures {
    private Futures() {}

    public static CompletableFuture<Void> done() {
        return CompletableFuture.allOf();
    }

    /** Completes on {@code loop} after a delay. */
    public static CompletableFuture<Void> after(Loop loop, long delayNanos) {
        CompletableFuture<Void> elapsed = new CompletableFuture<>();
        loop.schedule(delayNanos, () -> elapsed.complete(null));
        return elapsed;
    }

    /** Starts {@code call} for every item at once, and gives the results in order when all have ended. */
    public static <T, R> CompletableFuture<List<R>> each(Collection<T> items, Function<T, CompletableFuture<R>> call) {
        List<CompletableFuture<R>> calls = items.stream().map(call).toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).thenApply(ended -> {
            List<R> results = new ArrayList<>(calls.size());
            calls.forEach(result -> results.add(result.join()));
            return results;
        });
    }

    /** As {@link #each}, for calls that give lists, which are joined. */
    public static <T, R> CompletableFuture<List<R>> gather(
            Collection<T> items, Function<T, CompletableFuture<List<R>>> call) {
        return each(items, call)
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }

    /**
     * Sends each item to its group, in batches of up to {@code batchSize} that all start at once, and gives each item's
     * result at the item's position.
     */
    public static <T, R> CompletableFuture<List<R>> scatter(
            List<T> items,
            ToLongFunction<T> groupOf,
            int batchSize,
            BiFunction<Long, List<T>, CompletableFuture<List<R>>> call) {
        Map<Long, IntList> positions = new TreeMap<>();
        for (int i = 0; i < items.size(); i++) {
            positions
                    .computeIfAbsent(groupOf.applyAsLong(items.get(i)), _ -> new IntArrayList())
                    .add(i);
        }
        IntList order = new IntArrayList(items.size());
        List<CompletableFuture<List<R>>> calls = new ArrayList<>();
        positions.forEach((group, all) -> {
            order.addAll(all);
            all.intStream()
                    .mapToObj(items::get)
                    .gather(Gatherers.windowFixed(batchSize))
                    .forEach(batch -> calls.add(call.apply(group, batch)));
        });
        return gather(calls, Function.identity()).thenApply(found -> {
            List<R> results = new ArrayList<>(found);
            for (int i = 0; i < found.size(); i++) {
                results.set(order.getInt(i), found.get(i));
            }
            return results;
        });
    }

    /** Runs {@code call} for one slice of {@code items} after another, and joins the results. */
    public static <T, R> CompletableFuture<List<R>> inSlices(
            List<T> items, int sliceSize, Function<List<T>, CompletableFuture<List<R>>> call) {
        List<R> results = new ArrayList<>(items.size());
        List<List<T>> slices =
                items.stream().gather(Gatherers.windowFixed(sliceSize)).toList();
        return inTurn(slices, slice -> call.apply(slice).thenAccept(results::addAll))
                .thenApply(_ -> results);
    }

    /** Runs {@code call} for one item after another, and stops at a failure. */
    public static <T> CompletableFuture<Void> inTurn(Collection<T> items, Function<T, CompletableFuture<?>> call) {
        CompletableFuture<Void> chain = done();
        for (T item : items) {
            chain = chain.thenCompose(previous -> discard(call.apply(item)));
        }
        return chain;
    }

    /** Calls {@code call} now, and turns what it throws into a failure of the future. */
    public static <T> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> call) {
        return done().thenCompose(now -> call.get());
    }

    /**
     * Gives {@code step} the outcome of {@code source}, on {@code loop}. What it throws fails {@code result}, which would
     * otherwise never complete.
     */
    public static <T> void continueOn(
            Loop loop,
            CompletableFuture<T> source,
            CompletableFuture<?> result,
            BiConsumer<T, @Nullable Throwable> step) {
        source.whenCompleteAsync(
                (value, failure) -> {
                    try {
                        step.accept(value, failure);
                    } catch (RuntimeException bug) {
                        result.completeExceptionally(bug);
                    }
                },
                loop);
    }

    public static CompletableFuture<Void> discard(CompletableFuture<?> future) {
        return CompletableFuture.allOf(future);
    }

    /** What a future really failed with. */
    public static Throwable cause(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    /** Parses bytes that passed their checksum, so that only a bug or a later version can make it fail. */
    public static <M> M parse(Parser<M> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }
}
