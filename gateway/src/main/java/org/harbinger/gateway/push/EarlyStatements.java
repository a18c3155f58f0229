package org.harbinger.gateway.push;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.PushedReading;
import org.harbinger.wire.BulkReport;

/** Sends a batch again without each {@code as_of} that a wrong clock has put ahead of the servers' time. The line keeps its date. */
final class EarlyStatements implements Uploader.Destination {
    private final Uploader.Destination cluster;

    EarlyStatements(Uploader.Destination cluster) {
        this.cluster = cluster;
    }

    @Override
    public CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        return cluster.push(readings).thenCompose(report -> {
            List<BulkReport.RefusedLine> early = report.refused().stream()
                    .filter(line ->
                            "as_of".equals(line.parameter()) && line.detail().endsWith(PushedReading.IS_AHEAD))
                    .toList();
            if (early.isEmpty()) {
                return CompletableFuture.completedFuture(report);
            }
            List<PushedReading> again = new ArrayList<>(readings);
            early.stream()
                    .map(line -> line.line() - 1)
                    .filter(index -> !needsAsOf(again.get(index)))
                    .forEach(index -> again.set(index, again.get(index).asOf(0)));
            return cluster.push(again);
        });
    }

    private static boolean needsAsOf(PushedReading reading) {
        return reading.reopens() && Double.isNaN(reading.value());
    }
}
