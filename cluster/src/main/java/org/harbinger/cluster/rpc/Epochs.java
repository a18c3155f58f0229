package org.harbinger.cluster.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.harbinger.cluster.store.ServerIdentity;
import org.harbinger.cluster.wire.History;
import org.harbinger.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the history that a forced recovery gave up apart from the one that went on. A folder belongs to the lost history
 * if its epoch is below the one that wrote its server off. Thread-safe.
 */
final class Epochs {
    private static final Logger LOG = LoggerFactory.getLogger(Epochs.class);
    private static final long RETRY_NANOS = Duration.ofSeconds(5).toNanos();

    private record Known(long epoch, Map<String, Long> writtenOff) {}

    private static final Known NOTHING = new Known(0, Map.of());

    private final Loop loop;
    private final ServerIdentity identity;
    private final String self;
    private final LongFunction<CompletableFuture<Void>> setAside;
    private volatile Known known = NOTHING;
    private volatile boolean settingAside;

    /** {@code setAside} empties the folder for an epoch, and is repeated until it succeeds. */
    Epochs(Loop loop, ServerIdentity identity, String self, LongFunction<CompletableFuture<Void>> setAside) {
        this.loop = loop;
        this.identity = identity;
        this.self = self;
        this.setAside = setAside;
    }

    boolean isSettingAside() {
        return settingAside;
    }

    long writtenOffAt(String server) {
        return known.writtenOff.getOrDefault(server, 0L);
    }

    /** A server that has rejoined, and has no metadata yet, cannot tell who else was written off. So it doubts them all. */
    boolean admits(String server, long itsEpoch) {
        long rejoined = identity.rejoinedEpoch();
        return itsEpoch >= (known.epoch < rejoined ? rejoined : writtenOffAt(server));
    }

    synchronized void follow(long epoch, Map<String, Long> writtenOff) {
        if (settingAside) {
            return;
        }
        if (!identity.knowsEpoch()) {
            identity.raiseEpoch(epoch); // The stored metadata stands in for a damaged file.
        }
        known = new Known(epoch, writtenOff);
        noteOwnWriteOff(writtenOffAt(self));
        if (!settingAside) {
            identity.raiseEpoch(epoch);
        }
    }

    void noteOwnWriteOff(long epoch) {
        if (epoch > identity.epoch()) {
            begin(epoch);
        }
    }

    private synchronized void begin(long epoch) {
        if (!settingAside && epoch > identity.epoch()) {
            LOG.warn("A forced recovery has written {} off, so it joins again as an empty server", self);
            setAsideFor(epoch, identity.history());
        }
    }

    /** Begins to empty the folder, which then belongs to {@code history} at {@code epoch}. */
    synchronized void setAsideFor(long epoch, History history) {
        if (!settingAside) {
            settingAside = true;
            loop.execute(() -> trySettingAside(epoch, history));
        }
    }

    private void trySettingAside(long epoch, History history) {
        setAside.apply(epoch)
                .thenCompose(_ -> identity.rejoinAt(epoch, history))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        known = NOTHING;
                        settingAside = false;
                    } else {
                        LOG.warn("The data cannot be set aside yet: {}", failure.toString());
                        loop.schedule(RETRY_NANOS, () -> trySettingAside(epoch, history));
                    }
                });
    }
}
