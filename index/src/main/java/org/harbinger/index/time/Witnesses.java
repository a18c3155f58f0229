package org.harbinger.index.time;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.shard.wire.ClockError;
import org.harbinger.index.time.wire.Times;
import org.harbinger.runtime.Loop;

/**
 * Asks a few other servers for the time. It keeps to the same few for a minute while they agree, and so to a few connections. A few can
 * all be wrong alike, so they can only pass on a majority's word. If there is none, or any of them differs from this server, every server is asked. For one loop.
 */
final class Witnesses {
    private static final Duration ASK_TIMEOUT = Duration.ofMillis(500);
    private static final int MOST_ASKED = 4;
    private static final int ROUNDS_A_DRAW = 30;

    /** Until a majority is found, about so many servers ask all in each round. The rest hear of it from them. */
    private static final int POLLSTERS = 32;

    private final Rpc rpc;
    private final Loop loop;
    private final LongSupplier monotonicMillis;
    private final RandomGenerator random;
    private final Offsets offsets = new Offsets();
    private List<String> chosen = List.of();
    private int roundsLeft;

    Witnesses(Rpc rpc, Loop loop, LongSupplier monotonicMillis, RandomGenerator random) {
        this.rpc = rpc;
        this.loop = loop;
        this.monotonicMillis = monotonicMillis;
        this.random = random;
    }

    /**
     * @param time what this server goes by
     * @param answered whether any answered in the last round
     * @param onAnswer hears of each answer as it comes. Both it and the result run on any thread.
     */
    CompletableFuture<Agreement> ask(
            long ownLeadMillis,
            long wallLeadMillis,
            Agreement.Choice time,
            boolean answered,
            Consumer<Agreement> onAnswer) {
        var book = rpc.addresses().keySet();
        boolean drawDue = book.size() > MOST_ASKED + 1 && --roundsLeft <= 0;
        if (!time.confirmed() || !answered || drawDue || chosen.size() < MOST_ASKED || !book.containsAll(chosen)) {
            List<String> others = others();
            Collections.shuffle(others, random);
            chosen = List.copyOf(others.subList(0, Math.min(MOST_ASKED, others.size())));
            roundsLeft = ROUNDS_A_DRAW;
        }
        CompletableFuture<Agreement> few = ask(chosen, onAnswer);
        if (book.size() <= MOST_ASKED + 1) {
            return few;
        }
        return few.thenComposeAsync(
                heard -> {
                    // It takes most wall clocks to move the time ahead.
                    boolean differs = heard.anyDiffersFrom(ownLeadMillis)
                            || offsets.seemsOff(ownLeadMillis, monotonicMillis.getAsLong())
                            || !Agreement.isNear(ownLeadMillis, time.lead())
                            || wallLeadMillis - ownLeadMillis >= Agreement.APART_MILLIS;
                    boolean polls = !time.confirmed()
                            && !heard.confirms(ownLeadMillis)
                            && random.nextInt(Math.max(POLLSTERS, book.size())) < POLLSTERS;
                    if (heard.answers().isEmpty() || !(differs || polls)) {
                        return CompletableFuture.completedFuture(heard);
                    }
                    roundsLeft = 0;
                    return ask(others(), _ -> {});
                },
                loop);
    }

    /** By the last few seconds' answers. */
    ClockError errorOf(long leadMillis) {
        return offsets.errorOf(leadMillis, monotonicMillis.getAsLong());
    }

    /** By the same. */
    long toMiddleMillis(long leadMillis, long lastMillis) {
        return offsets.toMiddleMillis(leadMillis, lastMillis, rpc.addresses().size(), monotonicMillis.getAsLong());
    }

    private List<String> others() {
        List<String> others = new ArrayList<>(rpc.addresses().keySet());
        others.remove(rpc.self());
        return others;
    }

    private CompletableFuture<Agreement> ask(List<String> servers, Consumer<Agreement> onAnswer) {
        var book = rpc.addresses();
        int others = book.size() - (book.containsKey(rpc.self()) ? 1 : 0);
        return Futures.each(
                        servers,
                        server -> ask(server).thenApply(answer -> {
                            answer.ifPresent(one -> onAnswer.accept(new Agreement(others, List.of(one))));
                            return answer;
                        }))
                .thenApply(answers -> new Agreement(
                        others, answers.stream().flatMap(Optional::stream).toList()));
    }

    /** A reply that has lain here through a pause is of another moment, and is left out. */
    private CompletableFuture<Optional<Agreement.Answer>> ask(String server) {
        long sentMillis = monotonicMillis.getAsLong();
        return rpc.call(server, Service.CIVIL_TIME.number(), ByteString.EMPTY, ASK_TIMEOUT)
                .thenApply(reply -> Futures.parse(Times.parser(), reply))
                .handle((theirs, failure) -> {
                    long nowMillis = monotonicMillis.getAsLong();
                    if (failure != null || nowMillis - sentMillis > ASK_TIMEOUT.toMillis()) {
                        return Optional.empty();
                    }
                    offsets.note(server, theirs.getOwnMs(), sentMillis, nowMillis);
                    return Optional.of(answerOf(theirs, nowMillis));
                });
    }

    private static Agreement.Answer answerOf(Times theirs, long nowMillis) {
        long own = theirs.getOwnMs() - nowMillis;
        OptionalLong adopted =
                theirs.hasAdoptedMs() ? OptionalLong.of(theirs.getAdoptedMs() - nowMillis) : OptionalLong.empty();
        boolean upheld = theirs.getUpheld() || theirs.getConfirmed();
        return new Agreement.Answer(
                own,
                theirs.getWallMs() - nowMillis,
                theirs.getInDoubt(),
                theirs.getMayBeBehind(),
                theirs.getLostTracks(),
                theirs.getConfirmed() && !theirs.getMayBeBehind() ? OptionalLong.of(own) : adopted,
                upheld ? Standing.UPHELD : theirs.getOutvoted() ? Standing.OUTVOTED : Standing.UNKNOWN,
                theirs.getUndecided());
    }
}
