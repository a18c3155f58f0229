package org.harbinger.index.probe;

import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.harbinger.protocol.wire.Report;

/** The reports that wait for one leader's loop. Each gateway has room of its own, so none can crowd out another. Thread-safe. */
final class ReportInbox {
    private static final long MOST_BYTES_A_GATEWAY = 4 << 20;
    /** What a parsed report, outcome or wake-up takes beyond its text. */
    private static final long BYTES_AN_OBJECT = 128;

    record Arrival(Report report, long atMillis) {}

    private final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();
    private final Map<String, AtomicLong> bytesByGateway = new ConcurrentHashMap<>();

    /** Makes room for a gateway that is about to be asked something. */
    void expect(String gateway) {
        bytesByGateway.putIfAbsent(gateway, new AtomicLong());
    }

    /** False, and the report is lost, if its gateway was never asked or has too much waiting. */
    boolean offer(Report report, long nowMillis) {
        AtomicLong bytes = bytesByGateway.get(report.getGateway());
        if (bytes == null || bytes.get() >= MOST_BYTES_A_GATEWAY) {
            return false;
        }
        bytes.addAndGet(bytesOf(report));
        return arrivals.add(new Arrival(report, nowMillis));
    }

    /** Takes only what is waiting now, so a gateway that keeps sending cannot hold the caller. For one thread. */
    void drain(Consumer<Arrival> reader) {
        if (arrivals.isEmpty()) {
            return;
        }
        Arrival[] taken = arrivals.toArray(Arrival[]::new);
        for (Arrival arrival : taken) {
            reader.accept(arrivals.remove());
            Objects.requireNonNull(bytesByGateway.get(arrival.report.getGateway()))
                    .addAndGet(-bytesOf(arrival.report));
        }
    }

    private static long bytesOf(Report report) {
        return report.getSerializedSize()
                + BYTES_AN_OBJECT * (1 + report.getOutcomesCount() + report.getWakeUpsCount());
    }
}
