package org.harbinger.index.map;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For how long this server, as a holder of the map, was stopped. After a mere restart its folder is no old copy, and no
 * operator has written it off. A file has the time at which it last ran with no such doubt. Thread-safe.
 */
public final class Absence {
    /** It is {@code SHORT} again once this server's replica of the map has been found sound. */
    public enum Length {
        SHORT,
        LONG,
        /** The folder has never held the map, or not since an upgrade from 0.1.0. */
        UNKNOWN
    }

    /** Half a minute, and the most by which the file lags. No recovery forces the map sooner after losing two servers. */
    public static final long LONG_MILLIS = Duration.ofSeconds(35).toMillis();

    private static final Logger LOG = LoggerFactory.getLogger(Absence.class);
    private static final String FILE = "map.held";
    private static final String DRAFT = "map.held.draft";
    private static final long PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

    private final Host host;
    private final Replicas replicas;
    private volatile Length length;

    Absence(Host host, Replicas replicas) {
        this.host = host;
        this.replicas = replicas;
        this.length = read();
    }

    void start() {
        host.loops().getFirst().schedule(PERIOD_NANOS, this::note);
    }

    Length length() {
        return length;
    }

    private Length read() {
        try (InputStream in = host.disk().read(FILE)) {
            byte[] bytes = in.readAllBytes();
            boolean recent = bytes.length == Long.BYTES
                    && Math.abs(host.clock().wallMillis()
                                    - ByteBuffer.wrap(bytes).getLong())
                            <= LONG_MILLIS;
            return recent ? Length.SHORT : Length.LONG;
        } catch (NoSuchFileException neverHeld) {
            return Length.UNKNOWN;
        } catch (IOException unreadable) {
            return Length.LONG;
        }
    }

    private void note() {
        Group replica = replicas.local(Topology.MAP_GROUP);
        if (replica != null && replica.isSound()) {
            length = Length.SHORT;
        }
        if (replica == null || length != Length.SHORT) {
            start();
            return;
        }
        CompletableFuture.allOf()
                .thenComposeAsync(_ -> write(), host.background())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOG.debug("Cannot write {}", FILE, failure);
                    }
                    start();
                });
    }

    private CompletableFuture<Void> write() {
        try (AppendFile draft = host.disk().append(DRAFT)) {
            draft.truncate(0);
            draft.write(ByteBuffer.allocate(Long.BYTES)
                    .putLong(host.clock().wallMillis())
                    .array());
            return draft.sync().thenCompose(_ -> host.disk().rename(DRAFT, FILE));
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }
}
