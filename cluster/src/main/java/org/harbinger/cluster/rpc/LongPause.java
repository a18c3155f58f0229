package org.harbinger.cluster.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.wire.Notice;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards a process that was paused for so long that a recovery may have written it off. Its replicas pass no restart gate, so
 * several such servers could go on as the old cluster. On waking it is <i>unsure</i>, and takes only notices. That ends when a
 * server that serves or a seat that ran all along has answered it, or all that a recovery could have gone on from have. Otherwise
 * it gives up, and starts its replicas again as after a long stop. Thread-safe.
 */
final class LongPause {
    private static final Logger LOG = LoggerFactory.getLogger(LongPause.class);

    /** Less than a recovery waits before it forces the metadata. */
    private static final long LONG_NANOS = Duration.ofSeconds(30).toNanos();

    private static final int MOST_ROUNDS = 10;
    private static final int MOST_ASKED_IN_A_ROUND = 32;

    private final Clock clock;
    private final Supplier<List<Holder>> possibleSurvivors;
    private final Consumer<Holder> ask;
    private final Runnable giveUp;
    private final List<Holder> unheard = new ArrayList<>();
    private volatile long ranNanos;
    private volatile long question;
    private volatile boolean unsure;
    private int rounds;

    LongPause(Clock clock, Supplier<List<Holder>> possibleSurvivors, Consumer<Holder> ask, Runnable giveUp) {
        this.clock = clock;
        this.possibleSurvivors = possibleSurvivors;
        this.ask = ask;
        this.giveUp = giveUp;
        this.ranNanos = clock.monotonicNanos();
    }

    /** It looks at the clock itself, since a frame may come before the next {@link #tick}. */
    boolean isUnsure() {
        if (hasBeenPaused()) {
            wake().forEach(ask);
        }
        return unsure;
    }

    /** What to put in a notice. Frames from before the pause are still on their way, so only an answer to this counts. */
    long question() {
        return question;
    }

    synchronized void hear(Holder sender, Notice notice) {
        if (unsure && notice.getAnswers() == question) {
            unheard.removeIf(known -> known.server().equals(sender.server()) && sender.is(known));
            unsure = !notice.getServes() && !notice.getRanAllAlong() && !unheard.isEmpty();
        }
    }

    /** Call it twice a second. */
    void tick() {
        if (isUnsure()) {
            nextRound().forEach(ask);
        }
        noteRunning();
    }

    private synchronized void noteRunning() {
        long nowNanos = clock.monotonicNanos();
        if (nowNanos - ranNanos <= LONG_NANOS) {
            ranNanos = nowNanos;
        }
    }

    private boolean hasBeenPaused() {
        return clock.monotonicNanos() - ranNanos > LONG_NANOS;
    }

    private synchronized List<Holder> wake() {
        if (!hasBeenPaused()) {
            return List.of();
        }
        unheard.clear();
        unheard.addAll(possibleSurvivors.get());
        unsure = !unheard.isEmpty();
        rounds = 0;
        ranNanos = clock.monotonicNanos();
        question = ranNanos | 1;
        return nextRound();
    }

    private synchronized List<Holder> nextRound() {
        if (unsure && rounds++ == MOST_ROUNDS) {
            LOG.warn(
                    "This server was paused for long, and a forced recovery may have gone on from {} meanwhile",
                    unheard.getFirst().server());
            giveUp.run();
            unsure = false;
        }
        return unsure ? unheard.stream().limit(MOST_ASKED_IN_A_ROUND).toList() : List.of();
    }
}
