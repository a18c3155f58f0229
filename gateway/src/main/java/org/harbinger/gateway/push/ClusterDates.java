package org.harbinger.gateway.push;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.harbinger.api.PushedReading;
import org.harbinger.wire.BulkReport;

/**
 * Pushes readings that this machine's clock has dated, less the time by which that clock is ahead of the cluster's. A clock that is behind
 * only makes them older, so no date is moved forward.
 */
public final class ClusterDates implements Uploader.Destination {
    private final Uploader.Destination cluster;
    private final Supplier<CompletableFuture<OptionalLong>> serverMillis;
    private final LongSupplier ownMillis;
    private long aheadMillis;

    /** {@code serverMillis} is as {@link org.harbinger.client.Pusher#serverMillis}. */
    public ClusterDates(
            Uploader.Destination cluster,
            Supplier<CompletableFuture<OptionalLong>> serverMillis,
            LongSupplier ownMillis) {
        this.cluster = cluster;
        this.serverMillis = serverMillis;
        this.ownMillis = ownMillis;
    }

    @Override
    public CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        long askedMillis = ownMillis.getAsLong();
        return serverMillis.get().thenCompose(second -> {
            long shiftMillis = second.isEmpty()
                    ? 0
                    : aheadMillis(askedMillis - second.getAsLong() - 1000, ownMillis.getAsLong() - second.getAsLong());
            return cluster.push(readings.stream()
                    .map(reading -> earlierBy(shiftMillis, reading))
                    .toList());
        });
    }

    private static PushedReading earlierBy(long millis, PushedReading reading) {
        return new PushedReading(
                reading.id(),
                reading.value(),
                reading.takenAtMillis() - millis,
                reading.isBoolean(),
                reading.asOfMillis() == 0 ? 0 : reading.asOfMillis() - millis,
                reading.reopens(),
                reading.isUnknown(),
                reading.takenUntilMillis() == 0 ? 0 : reading.takenUntilMillis() - millis);
    }

    /** The estimate stays while it may be right, so that readings keep their order and a repeat keeps its date. */
    private synchronized long aheadMillis(long leastMillis, long mostMillis) {
        if (aheadMillis < leastMillis || aheadMillis > mostMillis + 1000) {
            aheadMillis = Math.max(0, mostMillis);
        }
        return aheadMillis;
    }
}
