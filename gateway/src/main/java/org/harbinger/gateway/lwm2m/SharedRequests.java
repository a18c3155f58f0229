package org.harbinger.gateway.lwm2m;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.harbinger.gateway.DeviceLink.Answers;

/**
 * Lets the reads of one device's sensors share a request. A read can join only before the request leaves, since a reading that was
 * taken before a sensor's own probe must not verify it. Thread-safe.
 */
final class SharedRequests {
    private record Gathering(CountDownLatch missing, FutureTask<Optional<Answers>> request) {}

    private final Map<String, Gathering> open = new HashMap<>();
    private final Duration longestWait;

    SharedRequests(Duration longestWait) {
        this.longestWait = longestWait;
    }

    /** Blocks until the request has ended. The first to come sends it, as soon as all {@code sensors} have come. */
    Optional<Answers> join(String endpoint, int sensors, Callable<Optional<Answers>> request) throws IOException {
        Gathering own = new Gathering(new CountDownLatch(sensors), new FutureTask<>(request));
        Gathering joined;
        synchronized (this) {
            joined = open.computeIfAbsent(endpoint, _ -> own);
            joined.missing.countDown();
        }
        try {
            if (joined.equals(own)) {
                send(endpoint, own);
            }
            return joined.request.get();
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure.getCause());
        }
    }

    private void send(String endpoint, Gathering gathering) throws InterruptedException {
        try {
            var _ = gathering.missing.await(longestWait.toMillis(), TimeUnit.MILLISECONDS);
        } finally {
            synchronized (this) {
                open.remove(endpoint);
            }
            gathering.request.run();
        }
    }
}
