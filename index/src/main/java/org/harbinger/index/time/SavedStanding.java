package org.harbinger.index.time;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a server's {@link Standing} over a restart. It writes only when that changes. For one loop. */
final class SavedStanding {
    private static final Logger LOG = LoggerFactory.getLogger(SavedStanding.class);
    private static final String FILE = "clock-standing";

    private final Host host;

    /** What the file holds, once the last write has ended. */
    private CompletableFuture<Standing> saved;

    /** Blocks. */
    SavedStanding(Host host) {
        this.host = host;
        this.saved = CompletableFuture.completedFuture(read(host));
    }

    /** @param unbroken whether the wall clock still shows the last process's time */
    Standing atStart(boolean unbroken) {
        Standing last = saved.join();
        return last == Standing.UPHELD && !unbroken ? Standing.UNKNOWN : last;
    }

    /** Call it often, which also repeats a write that failed. */
    void note(Standing standing) {
        if (!saved.isDone() || saved.join() == standing) {
            return;
        }
        Standing last = saved.join();
        byte[] bytes = standing.name().getBytes(US_ASCII);
        saved = Futures.done()
                .thenComposeAsync(_ -> UptimeStamp.replace(host.disk(), FILE, bytes), host.fileWork())
                .thenApply(_ -> standing)
                .exceptionally(failure -> {
                    LOG.debug("Cannot write {}", FILE, failure);
                    return last;
                });
    }

    private static Standing read(Host host) {
        try (InputStream in = host.disk().read(FILE)) {
            return Standing.valueOf(new String(in.readAllBytes(), US_ASCII));
        } catch (IOException | IllegalArgumentException missingOrDamaged) {
            return Standing.UNKNOWN;
        }
    }
}
