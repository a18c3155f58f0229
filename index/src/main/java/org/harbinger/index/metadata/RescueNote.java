package org.harbinger.index.metadata;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that says that a data folder has been rescued, so that its data may have gone on as another cluster. Its server then
 * claims to have seen the last {@link #GENERATION}, beside which no metadata elects a leader unless the operator says so. Once the
 * metadata has a leader all the same, the note has been overruled, and is put aside. Thread-safe.
 */
public final class RescueNote {
    /** Later than any true one. Release 0.4.0 knows no note, but waits beside a later generation too. */
    public static final long GENERATION = Long.MAX_VALUE;

    public static final String FILE = "rescued";

    private static final Logger LOG = LoggerFactory.getLogger(RescueNote.class);
    private static final String OVERRULED = "rescued.overruled";
    private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

    private final Host host;
    private final MetadataCache metadata;
    private volatile boolean present;

    RescueNote(Host host, MetadataCache metadata) {
        this.host = host;
        this.metadata = metadata;
        try {
            this.present = isIn(host.disk());
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    public static boolean isIn(Disk folder) throws IOException {
        return folder.list().contains(FILE);
    }

    /** Completes once the note is durable. Only its name counts, so it does not matter who owns it. */
    public static CompletableFuture<Void> write(Disk folder) throws IOException {
        if (isIn(folder)) {
            return Futures.done();
        }
        try (AppendFile note = folder.append(FILE)) {
            note.write(
                    "`harbinger rescue` has taken this server's data for a new cluster. This file keeps the old one from starting.\n"
                            .getBytes(StandardCharsets.UTF_8));
            return note.sync();
        }
    }

    /** The same note, for the day when the folder is emptied or put back. */
    public static void write(GenerationMark mark, long clusterId) throws IOException {
        mark.write(new ClusterGeneration(clusterId, GENERATION));
    }

    boolean isPresent() {
        return present;
    }

    void putAsideOnceOverruled() {
        if (!present) {
            return;
        }
        metadata.refresh()
                .thenComposeAsync(_ -> host.disk().rename(FILE, OVERRULED), host.fileWork())
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        present = false;
                        LOG.warn("This server was rescued, but its cluster goes on. No other may read its sensors.");
                    } else {
                        metadata.loop().schedule(RETRY_NANOS, this::putAsideOnceOverruled);
                    }
                });
    }
}
