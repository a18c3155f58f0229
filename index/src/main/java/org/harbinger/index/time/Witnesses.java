package org.harbinger.index.time;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.time.wire.Times;

/** Asks a few other servers for the time. It keeps to the same few while they agree, and so to a few connections. For one loop. */
final class Witnesses {
    private static final Duration ASK_TIMEOUT = Duration.ofMillis(500);
    private static final int MOST_ASKED = 4;

    private final Rpc rpc;
    private final LongSupplier monotonicMillis;
    private final RandomGenerator random;
    private List<String> chosen = List.of();

    Witnesses(Rpc rpc, LongSupplier monotonicMillis, RandomGenerator random) {
        this.rpc = rpc;
        this.monotonicMillis = monotonicMillis;
        this.random = random;
    }

    /** {@code onAnswer} hears of each answer as it comes. Both it and the result run on any thread. */
    CompletableFuture<Agreement> ask(boolean sameAgain, Consumer<Agreement> onAnswer) {
        var book = rpc.addresses().keySet();
        if (!sameAgain || chosen.size() < MOST_ASKED || !book.containsAll(chosen)) {
            List<String> others = new ArrayList<>(book);
            others.remove(rpc.self());
            Collections.shuffle(others, random);
            chosen = List.copyOf(others.subList(0, Math.min(MOST_ASKED, others.size())));
        }
        int asked = chosen.size();
        return Futures.each(
                        chosen,
                        server -> ask(server).thenApply(answer -> {
                            answer.ifPresent(one -> onAnswer.accept(new Agreement(asked, List.of(one))));
                            return answer;
                        }))
                .thenApply(answers -> new Agreement(
                        asked, answers.stream().flatMap(Optional::stream).toList()));
    }

    /** A reply that has lain here through a pause is of another moment, and is left out. */
    private CompletableFuture<Optional<Agreement.Answer>> ask(String server) {
        long sentMillis = monotonicMillis.getAsLong();
        return rpc.call(server, Service.CIVIL_TIME.number(), ByteString.EMPTY, ASK_TIMEOUT)
                .thenApply(reply -> Futures.parse(Times.parser(), reply))
                .handle((theirs, failure) -> {
                    long nowMillis = monotonicMillis.getAsLong();
                    return failure != null || nowMillis - sentMillis > ASK_TIMEOUT.toMillis()
                            ? Optional.empty()
                            : Optional.of(new Agreement.Answer(
                                    theirs.getOwnMs() - nowMillis,
                                    theirs.getWallMs() - nowMillis,
                                    theirs.getInDoubt(),
                                    theirs.getMayBeBehind(),
                                    theirs.getLostTracks(),
                                    theirs.getConfirmed()));
                });
    }
}
