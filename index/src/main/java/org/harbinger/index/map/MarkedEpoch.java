package org.harbinger.index.map;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.map.RecoveryMark.Recovered;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link RecoveryMark} at the map's epoch. It rises once the folder has that epoch too, so a crash never leaves it
 * ahead. It falls only once a map with an earlier epoch has gone on, which takes the operator's word. Where the mark
 * cannot be written, as beside read-only credentials, only {@link OperatorTokens} protects writers.
 */
final class MarkedEpoch {
    private static final Logger LOG = LoggerFactory.getLogger(MarkedEpoch.class);
    private static final long RETRY_NANOS = 5_000_000_000L;

    private final Host host;
    private final MapCache map;
    private final RecoveryMark mark;
    private volatile Recovered marked;

    // Only for the map's loop.
    private boolean following;

    MarkedEpoch(Host host, MapCache map, RecoveryMark mark) {
        this.host = host;
        this.map = map;
        this.mark = mark;
        this.marked = mark.read();
    }

    void start() {
        if (!mark.equals(RecoveryMark.NONE)) {
            map.listen(_ -> follow());
            map.loop().execute(this::follow);
        }
    }

    /** 0 if the mark is of another cluster. Any thread may ask. */
    long in(long clusterId) {
        Recovered last = marked;
        return last.clusterId() == clusterId ? last.epoch() : 0;
    }

    private void follow() {
        Topology seen = map.topology();
        long epoch = in(seen.clusterId());
        if (following || seen.version() == 0 || seen.epoch() == epoch) {
            return;
        }
        following = true;
        CompletableFuture<Topology> due =
                seen.epoch() > epoch ? CompletableFuture.completedFuture(seen) : map.refresh();
        due.thenCompose(topology -> map.flush().thenRunAsync(() -> write(topology), host.background()))
                .whenCompleteAsync((_, failure) -> followAgain(failure), map.loop());
    }

    private void write(Topology topology) {
        Recovered last = new Recovered(topology.clusterId(), topology.epoch());
        try {
            mark.write(last);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        marked = last;
    }

    private void followAgain(@Nullable Throwable failure) {
        if (failure != null && Futures.cause(failure) instanceof UncheckedIOException unwritable) {
            LOG.info("The last recovery is noted only in the data folder: {}", unwritable.getMessage());
            return;
        }
        map.loop().schedule(failure == null ? 0 : RETRY_NANOS, () -> {
            following = false;
            follow();
        });
    }
}
