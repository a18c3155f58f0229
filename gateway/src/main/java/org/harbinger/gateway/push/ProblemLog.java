package org.harbinger.gateway.push;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.harbinger.protocol.ProblemText;
import org.harbinger.runtime.Clock;

/** Logs bad input without flooding the log: a few lines each minute, and none that it logged within ten minutes. Thread-safe. */
final class ProblemLog {
    static final int MOST_A_MINUTE = 60;

    private static final int QUIET_MINUTES = 10;

    private final Clock clock;
    private final Consumer<String> log;
    private final Map<String, Long> minuteLogged = new HashMap<>();
    private long minute;
    private int offered;

    ProblemLog(Clock clock, Consumer<String> log) {
        this.clock = clock;
        this.log = log;
    }

    /** Both parts may quote the input. */
    synchronized void add(String subject, String predicate) {
        long now = TimeUnit.NANOSECONDS.toMinutes(clock.monotonicNanos());
        if (now != minute) {
            minute = now;
            offered = 0;
            minuteLogged.values().removeIf(then -> now - then >= QUIET_MINUTES);
        }
        if (offered > MOST_A_MINUTE) {
            return;
        }
        String line = ProblemText.clean(subject) + " " + ProblemText.clean(predicate);
        if (minuteLogged.containsKey(line)) {
            return;
        }
        if (++offered > MOST_A_MINUTE) {
            log.accept("This minute's further problems are only counted");
        } else {
            minuteLogged.put(line, now);
            log.accept(line);
        }
    }
}
