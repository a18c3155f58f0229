package org.harbinger.gateway.push;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.PushedReading;
import org.harbinger.wire.BulkReport;

/**
 * Sends a batch again without {@code as_of} if that is refused, as it is before cluster version 9. A correction is then dated just after what
 * it replaces, if that makes it at most five minutes younger, as release 0.3.0 did.
 * If only a wrong clock got it refused, the line keeps its date.
 */
final class UnfinalizedCluster implements Uploader.Destination {
    private static final long MOST_MOVED_MILLIS = 300_000;
    private static final int MOST_SENSORS = 150_000;

    private record Sent(PushedReading reading, long dateMillis) {}

    private final Uploader.Destination cluster;
    private final SequencedMap<String, Sent> lastSent = new LinkedHashMap<>();
    private long mostMovedMillis = MOST_MOVED_MILLIS;

    UnfinalizedCluster(Uploader.Destination cluster) {
        this.cluster = cluster;
    }

    synchronized void keepDatesToTheSecond() {
        mostMovedMillis = 999;
    }

    @Override
    public CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        return cluster.push(readings).thenCompose(report -> {
            List<BulkReport.RefusedLine> refused = report.refused().stream()
                    .filter(line -> "as_of".equals(line.parameter()))
                    .toList();
            if (refused.isEmpty()) {
                return CompletableFuture.completedFuture(report);
            }
            List<PushedReading> again = new ArrayList<>(readings);
            if (refused.getFirst().detail().endsWith(PushedReading.IS_AHEAD)) {
                refused.stream()
                        .map(line -> line.line() - 1)
                        .filter(index -> !needsAsOf(again.get(index)))
                        .forEach(index -> again.set(index, again.get(index).asOf(0)));
            } else {
                again.replaceAll(reading -> needsAsOf(reading) ? reading : withoutAsOf(reading));
            }
            return cluster.push(again);
        });
    }

    private static boolean needsAsOf(PushedReading reading) {
        return reading.reopens() && Double.isNaN(reading.value());
    }

    private synchronized PushedReading withoutAsOf(PushedReading reading) {
        Sent last = lastSent.get(reading.id());
        if (reading.asOfMillis() == 0 || (last != null && reading.asOfMillis() < last.reading.asOfMillis())) {
            return reading.asOf(0);
        }
        long dateMillis = reading.takenAtMillis();
        if (last != null && last.reading.asOf(0).equals(reading.asOf(0))) {
            dateMillis = last.dateMillis;
        } else if (last != null && last.dateMillis - dateMillis <= mostMovedMillis) {
            dateMillis = Math.max(dateMillis, last.dateMillis + 1);
        }
        lastSent.putLast(reading.id(), new Sent(reading, dateMillis));
        if (lastSent.size() > MOST_SENSORS) {
            lastSent.pollFirstEntry();
        }
        return new PushedReading(reading.id(), reading.value(), dateMillis, reading.isBoolean());
    }
}
