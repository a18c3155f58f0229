package org.harbinger.cluster.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.harbinger.runtime.Clock;

/**
 * The servers that have said nothing for so long after a question that reads no longer wait for them. All of a server's groups
 * share it, so a server that is cut off finds that out once. For the loop of {@link ReadRounds}.
 */
final class SilentServers {
    /** TCP sends a packet that is lost twice for the third time after 600 ms. Until then a loss looks just like a cut. */
    private static final long TIMEOUT_NANOS = Duration.ofMillis(750).toNanos();

    /** Questions are looked at more often than this, so a longer gap was a stall of this process, or had none open. */
    private static final long LONGEST_GAP_NANOS = 2 * QuorumReads.TICK_NANOS;

    /** A server that has not been asked for this long may be back, with nothing to say. */
    private static final long MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

    private record Silence(long sinceListenedNanos, long askedAtNanos) {}

    private final Clock clock;
    private final Map<String, Silence> silences = new HashMap<>();
    private long listenedNanos;
    private long lookedAtNanos;
    private volatile long heardAtNanos;
    private volatile boolean all;

    SilentServers(Clock clock) {
        this.clock = clock;
        this.lookedAtNanos = clock.monotonicNanos();
        this.heardAtNanos = lookedAtNanos;
    }

    void asked(String server) {
        look();
        Silence known = silences.get(server);
        long sinceNanos = known != null && lookedAtNanos - known.askedAtNanos < MEMORY_NANOS
                ? known.sinceListenedNanos
                : listenedNanos;
        silences.put(server, new Silence(sinceNanos, lookedAtNanos));
    }

    void heard(String server) {
        silences.remove(server);
        heardSomebody();
    }

    /** Thread-safe. */
    void heardSomebody() {
        heardAtNanos = clock.monotonicNanos();
        all = false;
    }

    /** Whether one has been found silent, and no other has been heard for as long. Thread-safe. */
    boolean areAll() {
        return all;
    }

    boolean contains(String server) {
        look();
        Silence silence = silences.get(server);
        boolean silent = silence != null && listenedNanos - silence.sinceListenedNanos >= TIMEOUT_NANOS;
        if (silent && lookedAtNanos - heardAtNanos >= TIMEOUT_NANOS) {
            all = true;
        }
        return silent;
    }

    private void look() {
        long nowNanos = clock.monotonicNanos();
        listenedNanos += Math.min(nowNanos - lookedAtNanos, LONGEST_GAP_NANOS);
        lookedAtNanos = nowNanos;
    }
}
