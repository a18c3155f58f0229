package org.harbinger.gateway.lwm2m;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.harbinger.protocol.ProblemText;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The handshakes that were refused before they named a listed device. Any device that has not been heard may be behind one. Thread-safe. */
final class Strangers {
    static final String NO_SUITE = "no DTLS 1.2 cipher suite that the gateway has";
    static final String UNLISTED = "an identity that is not listed";

    private static final Logger LOG = LoggerFactory.getLogger(Strangers.class);
    private static final long QUIET_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long MEMORY_NANOS = TimeUnit.DAYS.toNanos(1);

    private final Clock clock;
    private final Map<String, Long> loggedNanos = new TreeMap<>();

    Strangers(Clock clock) {
        this.clock = clock;
    }

    /** Anyone can cause this, so each of the causes above is logged once a minute at most. */
    synchronized void refused(String cause, String detail) {
        long nowNanos = clock.monotonicNanos();
        Long lastNanos = loggedNanos.get(cause);
        if (lastNanos == null || nowNanos - lastNanos >= QUIET_NANOS) {
            loggedNanos.put(cause, nowNanos);
            LOG.warn("Refused a handshake that offered {} ({})", cause, ProblemText.clean(detail));
        }
    }

    /** For the operator. */
    synchronized String whyUnheard() {
        String causes = loggedNanos.entrySet().stream()
                .filter(logged -> clock.monotonicNanos() - logged.getValue() < MEMORY_NANOS)
                .map(Map.Entry::getKey)
                .collect(Collectors.joining(", or "));
        return causes.isEmpty()
                ? "the device has not registered with the gateway; check its server's address, its endpoint name and its key"
                : "the device has not registered; check its server's address. Some device was refused for offering "
                        + causes;
    }
}
